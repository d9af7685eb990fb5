# Hung catalog disks stopped awake databases

An independent tester found it. With one member dead and another's syncs hung, each awake database stopped at its idle timeout, and those of a dead page server got no stand-in.

**Cause.** Such members still confirm reads and answer heartbeats. Computes took a read for a sign that a suspend could commit, and sought a stand-in only once heartbeats went unanswered.

**Fix.** The sign is `ShowCommit`, which the leader answers only within 100 ms of an entry's commit. If there was none, it proposes an op that changes nothing. A leader whose entry has waited 2 s, with no other commit meanwhile, takes heartbeats in and refuses them. A dead page server always causes such an entry.

The tester's first idea was to refuse reads too. That leaves the first two seconds open to suspends, since an idle leader has no entry to time, and it stops the reads that still work.

**Why it is safe.** No row, term or vote depends on either change. A suspend only begins later, and a stand-in only reads.

**Cost.** A lone suspend costs one more Raft entry, which isn't backed up. A busy catalog adds none.

**Tests.** The scenes `catalog_outages::a_database_outlasts_the_followers_hung_disks` and the two after it, and the episode `hung-catalog-disks`.
The scene with full disks passes without the fix too.
