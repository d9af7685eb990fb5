# A pulled upsert deleted the children that should follow

An independent tester changed a user's unique email by an upsert, pulled, and pushed. The orders that referred to that email were deleted.

**Cause.** After a pull, an upsert is sent as a deletion and an insert. The old email didn't come back, so `ON DELETE` ran.

**Fix.** If an insert brings back the primary key of its table's latest deletion, the children of all that row's keys are [in doubt](../../decisions/clients/pushes.md#no-effects-until-the-end), and the push is refused. Taking the pair for an update would give a deleted row's children to a new row with its id.

**Cost.** The copy must delete those children, or set their references.

**Test.** `a_row_that_comes_back_with_another_unique_value_loses_no_children`.
