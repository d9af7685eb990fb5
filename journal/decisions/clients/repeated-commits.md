# A lost `COMMIT` can be repeated

**Problem.** A client that lost the answer to its `COMMIT` got `OUTCOME_UNKNOWN` when it sent it again, even from the compute that had
committed it. After a take-over or a suspend, a transaction that had not committed got the same answer if anyone else had committed
since its last statement, which on a busy database is always. The program then had to read its data to find out, and few programs do.
[An earlier decision](lost-requests.md#a-baton-that-is-sent-again) had left this open to spare a new format.

## Who may be told of success

| option | outcome |
| --- | --- |
| Any `COMMIT` under the baton of one that committed | Unsafe. Rust and Python `libsql` keep their baton after a failure. If a later transaction's statements are lost too and the program goes on, its `COMMIT` comes in the very bytes of the first |
| The same, but only for Tidewell's drivers, by their name | Not built. A client's name may cause a refusal, and never another result |
| A header, or a field of the pipeline | Not built. A header changes the message from gateway to compute, and a field exists only in JSON over HTTP |
| The statement `COMMIT /* repeated */` | Chosen. It passes through every transport unchanged, and an older server takes it for a `COMMIT` |

Only a `COMMIT` that came alone counts. In a longer request, a commit proves nothing about the statements around it: it may even belong
to another transaction, behind a `ROLLBACK`.

## Where the outcome is kept

| option | outcome |
| --- | --- |
| A table of ids in the database | Not built. Each commit would write one more page, users would see the table, and a restore would erase it |
| The compute's memory | Built, for its last 256 lone commits. It needs no format, and also covers a transaction that changed nothing or was large |
| The new primary reads the records from the log nodes | Not built. They drop a record once it is uploaded, which every suspend brings about |
| Page servers list recent ids in memory | Not built. The list is lost when the database leaves its page server, and needs a rule for where it is complete |
| The page server searches the records themselves | Chosen. History keeps every ordinary record, and the walk that finds a local copy's changed pages already goes through them. Nothing is kept but the record's origin, and a wake or a take-over does nothing new |

A record's origin takes 1 byte for a request that continues no transaction, and about 12 for one that does. With it, `tidewell-sim --budgets`
counted 196,271 instructions for a commit, within the unchanged budget of 198,000.

The first version answered a settled repeat by running `ROLLBACK` in its place, on the empty session that the baton gives. That failed for
a stream with temporary tables, where every statement gets `STREAM_EXPIRED`. The stream's state machine now takes the step of a `COMMIT`.

## Why it is safe

A baton has a stream, a sequence and the position P that its transaction had last seen. Any commit under it lies above P.

**Success means that this transaction is durable.** It is given in two cases.

1. The compute has noted that a lone `COMMIT` succeeded under this stream and sequence, on the live connection. The repeat then waits
   for the position that the first request waited for, from the same writer. A repeat that arrives while the first runs waits for its end.
2. A committed record of the present history has that `COMMIT` as its origin. A lone `COMMIT` makes one record, which is the whole transaction.

A sequence is used once on a connection, and a stream that carries on from its baton alone draws a new id. So the two numbers name one
transaction, with exactly the statements whose answers the client has had.

**`TRANSACTION_ABORTED` means that it never commits.** The new case needs all of these.

1. This compute holds no connection for the stream, runs no request on it, and remembers no commit of it above P.
2. After that, the log nodes have confirmed that this compute is the writer, and its tip T is durable. The baton was issued before the
   repeat, so its connection was in this term or an earlier one. An earlier term can add nothing after T, since it is fenced.
3. Every commit in (P, T] has a record that tells its origin, and none names the stream.

Every other case is `OUTCOME_UNKNOWN`. Once the cluster's version is 9, every record tells an origin, even one with no stream. So a
record with none is never taken for someone else's, whichever compute wrote it and whenever that heard of the upgrade.

| event | what it does |
| --- | --- |
| a take-over | It may commit the old primary's last record or drop it. The search runs only afterwards, so it sees which |
| a rewind | The search names the present history. A commit that was lost with the old one is absent, and is called aborted, which it now is |
| a restore | It has no ordinary record, so the search stops there and proves no absence. A compute that remembers the commit still reports it, as the first answer would have, though the restore may have undone it |
| a large transaction | The same: it is stored as layers, and its record isn't kept |
| a reset or an erasure | The baton names a database that is gone, and is refused before any of this. Origins are random numbers, and go with their records |
| a branch | It inherits records with their origins, but no baton of its parent opens for it |
| a revoked or expired token | The repeat is an ordinary request, checked before it runs and before it is answered. A read-only token is refused a writer's baton |
| expired or damaged history, or no page server | `OUTCOME_UNKNOWN` |
| budgets | A search covers at most 100,000 commits, through the page server's cache. Only a token that may write can start one |

## What could refute it

The scenes in `lone_commits.rs` hold each answer against the rows. They cover a take-over, a suspend, an eviction, new page servers, a
compute that has forgotten, a zombie whose record reached none, one or all of its log nodes, a commit that isn't yet durable, a restore
and an upgrade. In the fault run the drivers repeat their commits, and the checker fails an acknowledged write that is missing or an
aborted one that is there. No scene has a rewind under a repeat.

Each of five weakenings failed a scene: success without the wait for the log, an incomplete search taken for absence, any commit of the
stream taken for the lone one, records that name no stream, and an unmarked `COMMIT` taken for a repeat. The first needs stalled disks.
Paused log nodes would hide it, since they don't confirm the term either.

## What stays open

A request that is a whole transaction has no baton, so a client can't ask about it. [The gateway repeats such requests](../commits/writes-that-are-sent-again.md) by the same search.

## The second reading

The argument held. The gateway never turns a refused repeat into `TRANSACTION_ABORTED`, a lone `COMMIT` makes its only record, and every gap in the records gives `OUTCOME_UNKNOWN`.

On real processes, both drivers and a raw client ran 16,000 transactions: directly, through nginx, and through a relay that lost, delayed and reordered requests. Meanwhile 35 faults killed or paused computes, killed gateways, page servers and log nodes, and evicted the database. The raw client repeated each `COMMIT` up to 8 s late, and again after a last eviction. No success lacked its rows, and no other definite answer had any.

Single cases were right too: a rewind by `accept-loss`, a transaction of 60 MB, `VACUUM`, a stale baton, a `RELEASE` that commits, another transaction's `COMMIT` under the baton, a deleted and recreated database, blocked writes and temporary tables. After a restore that undid the commit, a compute that remembered it still reported success, as the table above says. Mixed versions, a rebuilt catalog, WebSockets and protobuf were not run.

The older tests that changed only gained a record's new field, or expect a settled answer where they expected doubt.
