# Two log disks that go back lose commits with no report

Open after a power cut or if the page server is silent, and fixed where it answers. Found by an independent test of the log and the catalog.

**How it shows.** One member is down while ten rows commit. All machines lose power, and the other two members' disks are put back to before those rows. The database starts without them, and nothing says so.

**Cause.** A commit is recorded on two log disks and nowhere else, until it is uploaded.

**Fixed: where the page server has the commits.** If only the log nodes and the compute restarted, the page server still had the rows in memory. The take-over didn't ask, and served the old state. The page server then uploaded
its later head, and the database was left giving 503. Now a take-over with fewer than two trusted answers asks the page server how far it has followed. If that is past the log's end, it raises `CommitsMayBeLost`, and waits for the upload,
which saves those commits. It costs such a take-over one call, or a second if the page server is silent. The scene `lost_copies::commits_that_two_old_disks_have_lost_are_reported_and_saved_by_their_page_server` shows it.

**Open: a page server that is paused or out of reach.** A later independent test paused it during the take-over, which went on after its second, and the commits were lost with no report.
No fix was tried. To wait for it would stop every such take-over whose page server is dead.

If the writer runs on instead, it closes the segment at the true end. When that was tried with the page servers restarted, the next take-over gave 503 and not an old state.

**Why no fix was found for a power cut.** Compare a second history, in which the ten rows were never sent. Every disk in the cluster then holds the same bytes as in the first, so no rule can tell the two apart.

- A page server or replica that has read the rows is a third witness, but only in memory, and the power cut takes that.
- A log node's `heard` file says how far the catalog had come. It shows an old disk only if the catalog changed in between, and commits don't touch the catalog.
- The third member was down, and the row has no position past the upload's. The owner's report of usage counts commits, but only once a minute.
- A zeroed last frame beside a lost disk is the same case: the disk is as it was before that write.
- Each log node could have the catalog record a counter from its disk every few seconds. That would show a disk that has gone back further than that, though not this case, and wasn't built.
- A witness that is written before each acknowledgement is a third synchronous copy. That gives up committing with one node down, which the brief requires.

The promise stays at one bad disk at a time. [Damage beside a lost disk](bug-take-over-drops-a-damaged-commit-silently.md) does leave a trace, and is reported.
