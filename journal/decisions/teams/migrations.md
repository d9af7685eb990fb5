# One migration for every tenant

A team had to loop over its tenants itself. After a lost answer or a crash of that loop, it couldn't know where the script had run.
The options below were reasoned about, and only the chosen ones were built.

## Where "applied" is recorded

| option | why not |
| --- | --- |
| A key for each database in the catalog | It isn't atomic with the commit, it is wrong after a restore, a branch doesn't inherit it, and it costs a command for each database |
| `PRAGMA user_version` | Applications use it, and it holds one number |
| A field of the commit's record | It needs new formats for records and heads, and an export loses it |
| **A row in a table of the database, in the script's transaction** | Chosen. Users see the table, and can drop it |

With that, sending the batch twice is harmless. So the job needs no lease and no clock: a gateway takes over when a migration's mark has stayed the same between two looks, and the cursor is only a saving.
`resume` starts from the first name. That wakes databases that are done, but needs no list of failures, and also finds what was restored while the job was stopped.

## Databases that come meanwhile

A walk in order of name misses a branch that is made behind the cursor, of a template that lies ahead of it. A second walk would wake everything again, and going by ids' times trusts clocks and misses renames.
So the catalog queues each database that gets a selected name, or is restored, while the job runs. The job ends after a round of those in which none needed the script. An empty queue would never come under steady sign-ups.

That still missed a branch that had read its template before the script, and was recorded after the job's end. Reopening the job would make `done` untrue for a while, and a pause only makes the case rarer.
Each round now raises a number that a branch reads first and the catalog checks last, and a refused branch begins again. The read of that number also gives the source's row, so it runs beside the branch's first look-up and adds no wait.
Without the check, the scene of steady sign-ups finds a tenant that lacks the script.

## Scripts that ended `done` and wrong

Refusing only updates and deletions where a mixed script has foreign keys on was too little: an `INSERT`, an upsert and a `DROP TABLE` each left an orphan. Refusing all of those would refuse a file with two rebuilds, of which only the first has keys off. So a rebuild is allowed, and its keys are checked after it. Switching keys within the transaction would be exact, but the engine's replays and checks of drops assume that they stay as they are, so that wasn't tried.

`drizzle-kit push --force` dropped the record, and a second run then applied the script again. A name that starts with `libsql_` would hide the table from that one tool. The engine refuses the drop instead, which covers every tool.

## Speed

A job starts with one database, and each success lets three more run at once, up to 512. So a script with a typo touches one database.

`tidewell-load migrate`, on a default cluster with the store at 50 to 300 ms. The 32 cores were shared with builds, so these are single runs under load:

| databases | load average | databases a second | others' cold wake, p50/p99 ms | others' commit, p99 ms | CPU ms for each |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 90 | 443 | 520/865 | 190 | 8.3 |
| 10,000 | 77 | 941 | 399/630 | 65 | 6.1 |
| 10,000 | 178 | 538 | 478/823 | 144 | 7.0 |

Under that load a visit took about half a second, so 512 at once allowed about 1,000 a second.

On 32 idle AMD EPYC cores, a release build of 0b05299 ran `tidewell-load --tidewell BINARY migrate --databases 10000 --seconds 10 --cold-rate 50 --population 500` three times.
The job took under 4 s, so the others' figures include 6 s without it.

| databases a second | others' cold wake, p50/p99 ms | others' commit, p99 ms | CPU ms for each |
| --- | --- | --- | --- |
| 2,567 | 323/505 | 11 | 6.3 |
| 2,659 | 319/499 | 19 | 6.0 |
| 2,575 | 317/531 | 10 | 6.3 |

## Queries

A query on each database first ran 512 at once. 150 answers of 3 MB then took the gateway to 1,458 MB. Its width now follows the mean size of the answers so far, and the same query peaks at 195 MB, in 32 s against 30. Printing the rows took most of both.
