# Retired log disks that were put back saved no database

An independent tester found it, in [the return of retired disks](bug-pods-that-come-back-never-work.md).

**It showed** when two log nodes were retired under a take-over, and then started on their whole disks. A database with no records in its open segment went on asking for a disk to be put back.

**Cause.** A retired disk took a new id once it held no database, and a restart forgets empty segments. But the take-over needs the old id, to be sure that the segment has nothing more.

**Fix.** The node also asks the catalog, and keeps its id while it shares an open segment with a disk that is dead, retired or replaced, or while it gets no answer.

The first attempt waited while any row named the node. But a writer leaves a segment only if three log nodes take work, as the scene showed. So in a cluster of three, one retired disk and its writers would have waited for each other.

**Cost.** Two retired disks of one segment wait until three other log nodes take work, so a small cluster needs a new one. One new call. Under a leader of the release before, a retired log disk stays retired.

**Test.** The scene `node_names::retired_log_disks_that_are_put_back_vouch_for_an_empty_segment`.
