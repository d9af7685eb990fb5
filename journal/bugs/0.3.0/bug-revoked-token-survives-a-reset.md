# A revoked token survived a reset

**Found by** an independent tester. A revocation beside a reset gave 204, and the token worked for good.

**Cause.** The revocation raised the epoch of the old row, after the new one had copied it.

**Fix.** [The guard](bug-reset-overwrites-a-renamed-database.md) covers one database's revocation. A group's or a team's goes by ids. Each of its commands answers with the row, which names a successor just if the revocation came too late. `for_each_database` then visits that one too, and lists the team again if a tombstone has gone.

Listing the team again until nothing is new was considered, but would never end beside steady resets.

**Cost.** One more command for each reset that overtakes the revocation.

**Test.** `passing_names::no_reset_undoes_a_deletion_or_a_revocation` and `a_groups_revocation_reaches_the_branches_that_are_reset_meanwhile`.
