# A push gave one parent's children to another

An independent tester renamed a user and gave another the old name in one push. The second got the first one's rows.

**Cause.** A key's action was skipped if any row had that key at the push's end.

**Fix.** Children [follow a changed key at once](pushes.md#no-effects-until-the-end). A deletion and an insert of the same key have the very bytes of a `REPLACE` in both clients, and that must keep the children. If the key is the id that an insert would get by itself, the push is refused until it deletes the children or updates their reference. Any other key still passes for a `REPLACE`, since refusing would bar every `REPLACE` of a parent.

**Cost.** Each changed key prepares statements afresh. A `REPLACE` of the newest parent is refused too.

**Test.** `children_follow_their_own_parent_when_its_key_is_used_again` and `a_reused_id_is_refused_until_the_push_deals_with_its_children`. `a_row_that_takes_a_deleted_ones_key_gets_none_of_its_children` is expected to fail.
