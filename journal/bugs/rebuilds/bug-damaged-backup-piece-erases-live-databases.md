# A damaged piece of the backup erased live databases

An independent test of the operator's tools found it.

**It showed** as three live databases destroyed by one flipped bit: a protected one, an undeleted one, and a branch of an erased parent.

**Cause.** The backup holds proposed commands, not verdicts. After a gap the rebuild kept only deletions and revocations, applied them all at one time, and did
so after it had pinned branches' ancestors.

**Fix.** Commands from after a gap are replayed at their own times, with the changes of settings between them, and none may do what can't be undone. An erasure
only fills the trash, for at least a week, and is reported, as is each command that is refused. A `Create` only names what was found, and never spends its id. A
branch pins its ancestor even if some of its packs are gone.

**Cost.** After a gap, erased databases that still have objects stay for a week, or until they are erased again.

**Test.** `catalog_recovery::damaged_backups::commands_after_a_gap_destroy_nothing_and_deletions_are_kept`.
