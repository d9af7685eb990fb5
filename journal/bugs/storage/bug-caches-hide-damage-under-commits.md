# Five routes let a cache hide damage under a commit

Independent testers garbled one block, committed on top of it, and lost the commit with the caches.

| route | why the check missed it | test, in `hidden_damage` |
| --- | --- | --- |
| a block that the wake had uploaded | it left out the present generation's blocks | `and_one_on_a_block_that_its_wake_has_uploaded_or_read` |
| a block that the wake had read | it trusted a read for 15 minutes | the same |
| a hot set's copy | it didn't count that as a cache, and the rescue didn't save it | `and_one_on_a_hot_sets_copies_through_a_checkpoint` |
| an upper page, after a restart | it went by the maps in memory | `also_if_its_page_server_restarts_before_the_check` |
| a branch before its parent's check | nothing checked, and the parent was erased | `no_branch_is_made_of_such_a_commit` |

The testers suspected a sixth, a page that leaves the wake set. `and_one_on_a_page_that_then_leaves_the_wake_set` showed it.

**Cause.** The check listed the caches that it knew, and excused the rest.

**Fix and cost.** See [the decision](../../decisions/storage/checking-under-commits.md).

**Test.** Those above, and `no_commit_is_lost_wherever_and_whenever_a_pack_is_garbled`, which garbles a random pack at a random step.
