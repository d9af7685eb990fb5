# A migration was `done`, and had missed a restore

**Found by** an independent tester. The restore's gateway was killed after the commit, or the catalog was down then.

**Cause.** The migration heard of a restore only by that gateway's last `Unpin`.

**Fix.** The catalog notes the database when the compute pins the restore, without which none commits. It also notes one whose history is rewound.

That note comes before the commit. So before each visit to a row that has an owner, the gateway sends `AwaitRestores`. If the restore was pinned after the row was read, the database is a newcomer again. Otherwise the row names the restore's primary, which answers once the restore holds the write lock or has ended, or else a later one, whose take-over has settled it.

Waiting for the pin to go would not do, since it lasts until the database sleeps.

**Cost.** One more call for each awake database, and a migration waits for restores. It needs the cluster's version 8.

**Test.** The scenes `migrations::a_migration_hears_of_a_restore_whose_gateway_stands_still` and `a_migration_does_not_overtake_a_restore_that_is_being_rehearsed`.
