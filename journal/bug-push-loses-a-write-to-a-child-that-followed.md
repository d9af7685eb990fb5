# A push loses a write to a child that followed its parent (open)

Found by an independent tester. A child's primary key held an `ON UPDATE CASCADE` reference. The copy, with keys off, renamed the parent and then updated or deleted the child. The push succeeded without that write.

**Cause.** The server moves the child at once. The later step names its old key, and matches no row.

**Fix.** None yet. Refuse a later step on a child whose key has a value that was moved, or map the key.

**Test.** `known-issues/push_loses_a_write_to_a_child_that_followed_its_parent.py`, an expected failure.
