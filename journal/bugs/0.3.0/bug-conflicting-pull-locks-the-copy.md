# A conflicting pull locks the copy

An independent tester pulled into a copy whose unpushed row broke a `UNIQUE` constraint. Every later read gave "database is locked".

**Cause.** The client leaves its own transaction open when its replay fails.

**No fix.** The server may never have seen that row. Where it has refused a push of it, the pull doesn't say which client it is for.
