# An upsert of a parent was refused after a pull

An independent tester saved a parent by an upsert, pulled, and had the push refused.

**Cause.** The pull replays it as a deletion and an insert, which left its children in doubt.

**Fix.** Two such changes in a row count as an update, if a pull may have replayed them. The mark bounds that: both clients number replayed changes from 1, and leave a gap after them and after each later transaction. The server then has the copy's rows.

**Still open.** Both clients send the same changes and mark for a real deletion and insert before a pull, so that new row keeps the old one's children, as it does in the copy. So can one after a pull, if transactions of several rows follow it. The next integer id is reused by accident, so it is still refused, until the copy sets its children's references. So is an upsert after which a statement changed nothing, since that takes a number too.

**Tests.** `an_upsert_that_a_pull_has_replayed_keeps_the_children`. `a_replayed_upsert_of_the_highest_id_is_stored` and `a_key_that_was_used_again_before_a_pull_gets_no_children` are expected to fail.
