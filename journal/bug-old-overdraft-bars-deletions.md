# An old overdraft bars a full database's deletions (open)

An independent tester found it. Its quota was lifted while it slept. Under a later one, deleting from a full-text index gave `SQLITE_FULL`.

**Cause,** by reading. Only a granted `Reserve` clears `overdrawn_from`, and a database with no quota sends none.

No fix has been tried. A head that is recorded while the team has room could clear it too.

**Test.** The known issue `old_overdraft_bars_a_full_databases_deletions`.
