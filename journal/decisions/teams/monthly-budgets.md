# A whole meter, monthly budgets and the admin's block

An operator could neither bill a team nor cap it. Five exports and five syncs of 205 MB moved no figure of usage, nothing limited CPU or rows, and a team could lift the `block_reads` that the admin had set.

## Who counts the bytes

| option | for | against |
| --- | --- | --- |
| the compute counts its JSON | no new report | wrong for protobuf, WebSockets and dumps, and blind to exports and syncs |
| the gateway counts everything | one place | every awake database would cost the catalog a report from each gateway, and every wake one more |
| each counts what it gives its last form (chosen) | exact, and the usual request costs one atomic addition | a flag in `SqlOnce`, and two reporters |

A gateway numbers its reports, and the catalog keeps the last number of each run, so a report that is sent again counts once.

## Where a compute learns of a budget

My first design had each awake database poll the catalog. That costs a read at every team's wake, and a call every 2 s for each database that is awake and doing nothing. It also needed new ways to reach replicas and ousted computes.

The chosen one writes an *allowance* into the row of each awake database that is under a budget or a block. A wake's own answer brings it, the row's version orders it, and the existing ways of telling computes make a change hold when its call returns. Rows of other databases gain nothing.

Reserving an amount for each database, as the quota of bytes does, would strand the budget with databases that have gone quiet. So a share is not a reservation. While the catalog is up, the share only says when to report early. It binds only when a report goes unanswered for a second.

## Invariants

1. After each op, every awake row under a budget or a block has the halt that the table implies. A row that was awake before its team's first terms gets it with its next change, which the call that sets them makes.
2. The shares of a team's awake databases fit in what it has left. When they would not, the share is halved and all such rows are edited in the same op. It grows only when it is under an eighth of the fair amount, so that is rare.
3. A team's tally only grows within a month, in the op that adds the usage to the row. It names its month, so a new month needs no op.
4. A request never calls the catalog. It reads a flag.
5. Work is refused before a transaction begins, or ends with the transaction rolled back whole.

A property test checks the first three against random wakes, suspends, reports and limits.

| event | effect |
| --- | --- |
| a restore | none, since usage is in the row and not in the pages. It is refused under a halt, since it would wake the database |
| a reset | the new row starts the month where the old one stood |
| a fail-over | the take-over's row has the allowance. Up to 2 s of use is lost, or what an outage of the catalog has held up |
| an erasure | the team's tally stays. Bytes reported after it go straight to the team |
| a token | none: halts go by database, and hold for the admin too |
| a rebuild | terms are in the backup before their call returns. Usage isn't, so the tally may go back |

## Open transactions

Letting an open transaction run on would let a client loop inside one, or chain `COMMIT; BEGIN`. A grace in wall time would roll back a transaction that merely waited. So the grace is one second of *active* time on the database, after which the permit cuts all work off.

## The second reading

A second reader read the catalog's `budgets.rs` and `guard.rs`, and found no fault in either. [Tests on real processes](../../measurements/budgets-and-preview-tokens-tested.md) found no split transaction, and no way for a team to lift a block.

Two gaps are on the compute. A request's rows count only as it ends, so one pipeline can pass a budget of rows by far more than 5 s. And the grace above admits new transactions too, on a stream that chains them.

## Statements after the first

Both gaps had one cause: the compute looked at a request only as it arrived and as it ended. It now also looks before each later statement, so a request of one statement pays nothing.

**A new transaction is refused** there as on arrival. A refused `BEGIN` forfeits its transaction, so a lift can't let the rest of the request commit in halves. A PRAGMA still runs, since a migration's batch ends with one, and its client would report a committed migration as failed.

**Rows** were held back because nothing may count twice, and a request that has committed nothing may be run again after a move. Three ways were weighed:

| option | why not |
| --- | --- |
| Count each statement's rows at once | a repeated request would count twice |
| Stop a request once its rows pass the database's share | a share is far less than what is left, so this would refuse work that fits |
| Count every long request as it goes, and never repeat one | moves and upgrades would fail long queries that are nowhere near a budget |

So rows count early only when a request has run for half a second, and they exceed the share divided among the database's streams. All uncounted rows then fit in the share, which fits in the budget. Such a request is not repeated: its refusal goes to the client. A second copy after a crash counts for nothing, so it is refused at the same point.

A restore, an erasure and a token do nothing to this, since nothing is stored. One statement's rows still count only at its end, because SQLite's counters are read then.
