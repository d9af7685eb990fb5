# An upsert of a parent is refused after a pull (open)

An independent tester saved a parent by an upsert, pulled, and had the push refused.

**Cause.** The pull replays it as a deletion and an insert, which leaves its children in doubt. Setting their references again cures that.

**The attempt.** Two such changes in a row counted as an update, if a pull may have replayed them and the key wasn't the next integer id. The mark bounds that, since both clients number replayed changes from 1 and leave a gap after them. The tester's case passed.

But both clients send the same changes and mark for a real deletion and insert before a pull. That new row then kept the old one's children, with no error. A wrong answer is worse than a refusal that has a cure, so the change was undone. No server can tell the two apart.

The random programs in `clients/sync/random_pushes.py` therefore don't pull while a parent's upsert is unpushed.

**Tests.** `an_upsert_that_a_pull_has_replayed_is_stored` and `known-issues/upsert_of_a_parent_is_refused_after_a_pull.py` are expected to fail. Its twin, `a_key_that_was_used_again_before_a_pull_gets_no_children`, passes.
