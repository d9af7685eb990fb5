# A rebuild replayed an import's log onto an empty database, and deleted its packs

Found by an independent tester.

**It showed** when an import had no row anywhere, its head was missing or damaged, and the log had its first commit. The report didn't name it. A page server uploaded a useless head and swept the real packs as strays.

**Cause.** Any log that started at position 1 was taken for that of a database that had been created empty.

**Fix.** A log node now says whether a first record makes every page by itself. If not, and there is neither a row nor a head, the log isn't followed. The database gives `DAMAGED` and is reported, and a second rebuild recovers it with its head.
A large transaction's record doesn't list its pages, so there the sign is an object of generation 0, or a branch's creation beyond the backup's gap.

**Not covered.** A branch at position 0 whose first commit is a large transaction, and which has left no other trace, is still taken to have begun empty. This is a case of [the branch with no trace](bug-rebuild-pins-nothing-for-an-unreadable-branch.md).

**Tests.** `catalog_recovery::unreadable_heads::an_imports_*`.

**Since.** The rebuild [counts a large transaction's pages](../0.3.0/bug-large-first-commit-hides-a-branch.md).
