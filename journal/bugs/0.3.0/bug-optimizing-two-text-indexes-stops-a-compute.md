# Optimizing two text indexes stopped a compute

An independent tester found it. One query called FTS4's `optimize()` on two tables. The second was cold, another writer waited, and the compute failed an assertion.

**Cause.** Each call commits by itself. Whether a statement may give way was decided only before it ran, so it gave way after its first commit.

**Fix.** A commit takes that permission back.

**Cost.** Such a query keeps the lock while it waits for the second index.

**Test.** The engine's `giving_way::a_statement_that_has_committed_keeps_its_lock`.
