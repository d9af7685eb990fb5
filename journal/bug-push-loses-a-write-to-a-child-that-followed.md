# A push loses a write to a child that followed its parent

Found by an independent tester. A child's primary key held an `ON UPDATE CASCADE` reference. The copy, with keys off, renamed the parent and then updated or deleted the child. The push succeeded without that write.

**Cause.** The server moved the child at once. The later step named its old key, and matched no row.

**Fix.** Every action [waits for the push's end](pushes.md#no-effects-until-the-end).

**Cost.** A push holds each changed key in memory.

**Test.** `a_change_reaches_a_child_whose_key_follows_its_parents`.
