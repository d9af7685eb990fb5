# A push gave one parent's children to another

An independent tester renamed a user and gave another the old name in one push. The second got the first one's rows.

**Cause.** A key's action was skipped if any row had that key at the push's end.

**Fix.** A deletion and an insert of one key have the very bytes of a `REPLACE`. The first fix took all but the next integer for one, so a new user still got a deleted one's rows. Now such a push is [refused](../../decisions/clients/pushes.md#no-effects-until-the-end) until it deletes each child or sets its reference again.

**Cost.** So is every `REPLACE` of a parent whose deletion would act on children.

**Test.** `children_follow_their_own_parent_when_its_key_is_used_again`, `a_row_that_takes_a_deleted_ones_key_gets_none_of_its_children` and `pushes::random`.
