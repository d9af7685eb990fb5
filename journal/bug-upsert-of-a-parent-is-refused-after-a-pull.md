# An upsert of a parent is refused after a pull

An independent tester saved a parent by an upsert, pulled, and had the push refused.

**Cause.** A pull replays the upsert as a deletion and an insert, which leaves the children [in doubt](pushes.md#no-effects-until-the-end).

**Open.** A deletion, and a new row that takes its id, send the same bytes, after a pull too. Taking the pair for a save would give that row a stranger's children. The manual now advises `UPDATE`, which survives a pull. Setting the children's references again cures the refusal.

**Test.** `known-issues/upsert_of_a_parent_is_refused_after_a_pull.py` is expected to fail.
