# A write that a silent compute never committed is sent again

**Problem.** A compute that fell silent left every write in its hands with `OUTCOME_UNKNOWN`: up to 241 at a morning's peak. Of 595 that
were checked, none had committed, since nearly all were sent in the quarter of a second before the silence showed. No libSQL client retries them.

## Options

| option | outcome |
| --- | --- |
| A table of committed ids, which a repeat looks in | Unsafe. A late first copy can commit after its repeat has changed nothing, and so left no id |
| Every copy looks its id up | Not built. Each commit would pay for it, and the table would have to outlive the compute |
| The first copy names a term, and the repeat searches the records | Chosen. [Repeated commits](../clients/repeated-commits.md) already had the search, and a fenced term bars the first copy with no table |
| The same, and a repeat in the same term bars the first copy | Not built. It needs a set of barred ids on the path of commits, and helps only when a connection breaks while its compute lives on |

The gateway keeps a *standpoint* with each route: a history, a term and a committed position. A record's origin gains 32 bits of the
request's id. A route outlives a suspend, so its term can be old. Sending such a request to the catalog would have added a look-up for each
gateway to every wake, and a wait of 2 s in an outage. So the primary answers with its own standpoint, and the gateway sends the request again at once.

## Why no request runs twice

The first copy, with standpoint (H, T, P), runs only on a primary of history H, in a term up to T, whose tip is at P or beyond. The primary
checks all three, so a wrong guess by the gateway costs a round trip and nothing else. Hence each record of that copy lies in a term up to T, above P.

The repeat may write only if all of these hold.

1. It reaches the same database, by id, in history H and in a term above T. Every earlier term is then fenced, and its last record decided.
2. It continues no transaction and no held connection, so the first copy's records name the request and not a stream.
3. The log nodes have confirmed the term, and every commit from P to the tip has a record that tells its origin, and none names the request.

By 1 and 3 the first copy has no commit, and can never make one. It does nothing else that lasts. A repeat that goes unanswered is not
repeated. When a wake is sent to two computes, both copies have one id, and only the writer of the row's next term runs either.

A request that is found stays `OUTCOME_UNKNOWN`: its results died with the compute, and a script's later statements may not have run.

| event | what it does |
| --- | --- |
| a take-over | It commits the old primary's last records or drops them, before the search |
| a restore, or a large transaction | It has no ordinary record, so the search proves nothing |
| a rewind, or a rebuild | The history differs, so nothing is proved |
| a reset, a rename or an erasure | The repeat finds another id or none, and may not write |
| a revoked or expired token | The repeat is checked like any request |
| a budget | A search covers at most 100,000 commits, and none is made for a query. A repeat is admitted even under overload, and adds nothing to usage |
| an upgrade | Before version 9 a request has no standpoint, and a record no origin. Either leaves the write in doubt |
| two ids that share 32 bits | A write stays in doubt |

## Measured

On real processes, 300 databases each committed twice a second, and the busiest of three computes was paused for 7 s, three times.
The new build was unoptimized. A read from cold then found each of 25,591 acknowledged inserts once.

| | `OUTCOME_UNKNOWN` |
| --- | --- |
| 937884c9 | 64, 89, 203 |
| now | 0, 0, 1 |

The standpoint and the id cost a small commit about 2,600 instructions, which was over its budget. Moving fewer bytes paid for that.

| `tidewell-sim --budgets` | instructions |
| --- | --- |
| before | 197,045 |
| with repeats, and a boxed request on the compute | 199,673 |
| futures pinned before they are wrapped or selected, and rare waits boxed | 198,417 |
| a boxed session, and a boxed attempt at the gateway | 197,197 |

The guess that 9,000 instructions lay in such moves was too high for these few changes. About 3,000 more are in the compute's `run` and the gateway's `relay`.

## What could refute it

The scenes in `repeated_writes.rs` count rows after a paused compute has resumed with the first copies in its socket, after a zombie's
record has reached none, one or all of its log nodes, after half a script, and after a reset. One holds a first copy up until its compute has
the database again. Every fault run checks that a write happens at most once.

## The second reading

A second reader found no hole in the argument, and [no write that ran twice](../../measurements/outages-and-repeats-tested.md) on real processes.
The argument rests on one record having one origin. A change that puts several requests' commits into one record must give it none, or all of theirs.
