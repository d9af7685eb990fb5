# A push gave one parent's children to another

An independent tester renamed a user and gave another the old name in one push. The second got the first one's rows.

**Cause.** A key's action was skipped if any row had that key at the push's end.

**Fix.** Children [follow a changed key at once](pushes.md#no-effects-until-the-end). A deletion and an insert of the same key stay open: a `REPLACE` has that form, and must keep the children.

**Cost.** Each changed key prepares statements afresh.

**Test.** `children_follow_their_own_parent_when_its_key_is_used_again`. `a_row_that_takes_a_deleted_ones_key_gets_none_of_its_children` is expected to fail.
