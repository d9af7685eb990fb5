# A token outlived its group

**Found by** an independent tester. A named token that was made beside its group's deletion managed a later group of that name.

**Cause.** Only the gateway checked that the group existed.

**Fix.** The catalog adds the token only if the group has a serial that the sender can have seen. It also drops stored tokens whose group is missing. One whose group was made again before the upgrade can't be told from a sound one.

**Cost.** A token that is made beside a revocation of its group's tokens gets 503.

**Test.** `keyring::a_token_that_is_made_beside_its_groups_deletion_opens_no_later_group`, which shows the old verdict at version 7.
