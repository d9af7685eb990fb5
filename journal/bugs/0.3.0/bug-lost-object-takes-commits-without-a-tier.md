# A lost object takes commits where there is no tier

Found by an independent tester. With `--disk-cache-mb 0`, three wakes in a row updated a row whose pack the store had lost. After an eviction the row gave `DAMAGED`.

**Cause.** The check asked only about objects that the tier held. With nothing there it called the database whole, though memory still served the pack.

**Fix.** The check goes by what reads have used, from any cache, and a wake with kept pages brings on a look at every present object. [The design](../../decisions/storage/confirmed-objects.md) has the rule and its cost.

**Test.** `a_loss_that_only_memory_hides_is_found_at_the_next_wake`, on the simulator. Without the fix the commit is accepted.
