# A push deleted children that the copy kept

An independent tester saved a parent with `INSERT OR REPLACE`, and the push removed its children.

**Cause.** It is sent as a deletion and an insert, and the server cascaded at once.

**Fix.** Actions wait for the push's end, and a push is refused until it shows which children stay. See [the design](../../decisions/clients/pushes.md).

**Cost.** One more lookup for each parent that a push deletes.

**Test.** `a_keys_action_reaches_only_children_whose_parent_is_gone_at_the_end_of_a_push`.
