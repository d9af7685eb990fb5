# Two log disks that go back lose commits with no report

Open. Found by an independent test of the log and the catalog.

**How it shows.** One member is down while ten rows commit. All machines lose power, and the other two members' disks are put back to before those rows. The database starts without them, and nothing says so.

**Cause.** A commit is recorded on two log disks and nowhere else, until it is uploaded.

**Why no fix was found.** Compare a second history, in which the ten rows were never sent. Every disk in the cluster then holds the same bytes as in the first, so no rule can tell the two apart.

- A page server or replica that has read the rows is a third witness, but only in memory, and the power cut takes that.
- A log node's `heard` file says how far the catalog had come. It shows an old disk only if the catalog changed in between, and commits don't touch the catalog.
- A witness that is written before each acknowledgement is a third synchronous copy. That gives up committing with one node down, which the brief requires.

The promise stays at one bad disk at a time. [Damage beside a lost disk](bug-take-over-drops-a-damaged-commit-silently.md) does leave a trace, and is reported.
