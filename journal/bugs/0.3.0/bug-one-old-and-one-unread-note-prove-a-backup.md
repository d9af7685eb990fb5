# A backup passed for whole with one note unread and the other gone back

[The journal](../../decisions/catalog/one-kind-of-note.md) had it first.

**It showed** when a revocation's note was on one machine that stayed down, and one whose disk was put back. The rebuild undid the revocation, and held nothing.

Its cause, fix and cost are those of [log disks that go back with the bucket](bug-old-log-disks-prove-an-old-backup.md): the silent and the restarted machine are now two that prove nothing.

**Test.** The scene `misled_rebuilds::a_revocation_outlives_its_backup_though_one_note_is_unread_and_the_other_has_gone_back`.
