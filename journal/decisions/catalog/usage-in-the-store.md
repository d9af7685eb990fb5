# Hourly usage moves to the store

**Problem.** The table had one record for each hour in which a database, a team or the cluster did anything, for 366 days. Ten million databases that work in one hour of each day make 3.7 billion.
Every member, every base of the backup and every rebuild would carry them. This is arithmetic, and none of the options was measured.

| option | why not |
| --- | --- |
| one object for each hour, with all databases in it | a database's month is 720 reads, and an erasure must rewrite a year of objects |
| one object for each database, overwritten | a deposed leader's late upload takes hours away again |
| one object for each database, replaced under a new key | three requests a move. A copy of the bucket that is taken meanwhile can miss both, and one bad byte costs the year |
| pieces under `db/ID/`, where the erasure already looks | up to 550 more keys for each database in a rebuild's listing |
| a sweep by age | it costs idle databases a request, and needs an index by time |

**Choice.** Immutable pieces under `catalog/usage/`, whose keys name their hours. A scope that begins a new hour with 17 records older than 25 hours puts a key in a queue.
The leader uploads all but the newest of those, and a command then drops them. That is one PUT for 16 hours of work, and about 41 records in the table at most.

- **The last day stays,** with the record whose stored bytes carry into it. The default question and the console then need no store.
- **The table lists no pieces,** only the first hour that has moved. A list would grow to 550 entries. A gateway lists the folder, and any hour from there on that no piece covers is an error and never a zero.
- **Gateways read the pieces,** in their team's turn for calls on history. A year of a busy database is 550 reads, which on the leader would compete with the backup.
- **The command needs no backup.** A rebuilt table that lacks it still has the records, and moves them again. Of two pieces with one hour, a reader takes the one that reaches further, so the answers are those of the rebuilt table.
- **Migration is the same rule.** An older table just has more old records. Those of a database that is never used again stay in the table.
- **A clock that goes back** among the moved hours counts in the table's first hour. A record below that would hide the pieces after it.

A test runs two tables through the same years of work, and moves the hours of only one, with lost and late commands and returns to old backups. Every answer must be the same.

**Found on the way.** An erased database's hours never left the table. The ledger returned early for a change that moves no total, and dropping a tombstone is one. Those that earlier releases left are still there.

**Left.** An erased database can leave one piece of counters behind in two ways: a deposed leader's upload lands after the erasure, or a rebuild forgets its first move and it is erased before the next.
Each has a test that is expected to fail. Listing the folder at every erasure would close the second, for two listings and a command for each short-lived branch. The first needs a later look, and so a key that outlives the row.

## The audit log

It stays in the table. It is bounded by 92 days, and by 100,000 entries for each kind of call in each team, so it levels off under any one team's churn and doesn't grow with the number of databases.
It does grow with the number of busy teams: an entry takes a few hundred bytes in two logs and a queue before compression, so a thousand teams with a full queue each would be tens of GB.

The same pieces would serve: a log with 1,000 entries older than an hour uploads them as `catalog/audit/TEAM/FIRST-UNTIL`, and a page of the log is one listing after a key, and one read.
Two things differ. An entry gets its status later, so only settled ones may move. And queues would no longer push entries out, so only the pace of calls would bound a team's pieces. This isn't built.
