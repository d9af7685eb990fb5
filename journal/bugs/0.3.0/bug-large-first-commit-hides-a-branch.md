# A branch with a large first commit was rebuilt as if it began empty

[The journal](../rebuilds/bug-rebuild-takes-an-import-to-begin-empty.md) had it first.

**It showed** when a branch at position 0 had lost its head and its piece of the backup. It gave `DAMAGED` even after the head was put back.

**Cause.** A large transaction's record doesn't say which pages it makes, so the rebuild assumed that it made all.

**Fix.** The rebuild counts the pages in the transaction's objects, as a log node does in a small record. If any is missing, the database waits for its head.

**Cost.** The rebuild reads that transaction, for a database that has neither a row nor a head.

**Tests.** The scenes `misled_rebuilds::a_branch_at_position_0_with_a_large_first_commit_waits_for_its_head` and `an_empty_database_with_a_large_first_commit_needs_no_head`.
