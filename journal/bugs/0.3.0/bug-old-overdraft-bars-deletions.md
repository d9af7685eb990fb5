# An old overdraft barred a full database's deletions

An independent tester found it. Its quota was lifted while it slept. Under a later one, deleting from a full-text index gave `SQLITE_FULL`.

**Cause.** Only a granted `Reserve` ended an overdraft, and a database with no quota sends none.

**Fix.** An overdraft ends at any change of the row while the team has no quota. An awake database can grow with no such change, so the row also has the greatest size that the overdraft has granted. One that is larger has had room since, and starts afresh.
Deletions can't get it there, so they still no more than double it.

**Cost.** None, but for one read of the team at each change of an overdrawn row.

**Test.** `an_overdraft_under_an_earlier_quota_takes_no_room_from_deletions`.
