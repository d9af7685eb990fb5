# After a power cut, a take-over waits for a log node that doesn't return

Open. Found by an independent test of the log and the catalog.

**How it shows.** Every machine loses power, and one log node stays dead. Databases that were awake on it give 503 until it is back or retired. The error names the node, and the command `tidewell nodes retire NAME`.

**Cause.** A restarted node can't tell an old disk from a good one, so its answer to a seal isn't trusted, and then every member must answer.

**Why the wait stays.** Let A and B hold a commit, and C lag. After the power cut A boots slowly, and B's disk has gone back. B and C now agree, have their own disks and have skipped no frame. That is also just what they show when A is dead and no commit was made. Going on after some time would lose the commit to one bad disk, which the promise forbids. Retiring A would also hide it from a rebuild of the catalog.

These were considered, and each fails on that case:

- Storing seals or handles. An old disk has old ones.
- Going on when the two answers end at the same position. They do, in the case above.
- Asking the catalog what B last heard. Commits don't touch the catalog, so B's disk can go back without going behind it.

Only an operator knows whether A is slow or lost.
