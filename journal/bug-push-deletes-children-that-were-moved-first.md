# A push deletes children that were moved before their parent

Found by an independent tester of [the rules for pushes](pushes.md). A copy pointed a child at a key, freed that key, and moved the child's parent onto it. The server deleted the child, or gave it to the other parent. 7bae59b3 refused such a push.

**Cause.** The freed key's action ran on whatever referred to it, including a child that was meant for its next holder.

**Fix.** A push is refused if a parent moves onto a key that the push has freed, and that an earlier update has written into a reference to it. The statements don't say which holder was meant.

**Cost.** Such a copy must start afresh. A push holds about 16 bytes for each distinct value that it updates.

**Test.** The first two cases of `a_child_that_may_be_meant_for_either_holder_of_a_key_is_refused`.
