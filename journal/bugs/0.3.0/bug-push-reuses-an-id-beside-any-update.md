# Any update of a reference lets a push reuse an id

Found by an independent tester of [the rules for pushes](../../decisions/clients/pushes.md). A new user took a deleted one's id and got that one's note, because the push also gave an unrelated note to someone else.

**Cause.** The refusal of a reused id was lifted by any update of the referring column.

**Fix.** Each child is judged by itself, and only a write of its own reference settles it.

**Cost.** None beyond [the note of pointed children](bug-push-deletes-children-that-were-moved-first.md).

**Test.** The last case of `a_child_that_may_be_meant_for_either_holder_of_a_key_is_refused`.
