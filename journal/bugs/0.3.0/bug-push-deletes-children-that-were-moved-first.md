# A push deletes children that were moved before their parent

Found by an independent tester of [the rules for pushes](../../decisions/clients/pushes.md). A copy pointed a child at a key, freed that key, and moved the child's parent onto it. The server deleted the child, or gave it to the other parent. 7bae59b3 refused such a push.

**Cause.** The freed key's action ran on whatever referred to it, including a child that was meant for its next holder.

**Fix.** A push is [refused](../../decisions/clients/pushes.md#no-effects-until-the-end) if it points a child at a key that then passes to another row. The statements don't say which holder was meant.

**Cost.** Such a copy must set the reference again. A push holds about 150 bytes for each child that it points.

**Test.** `a_child_that_may_be_meant_for_either_holder_of_a_key_is_refused`.
