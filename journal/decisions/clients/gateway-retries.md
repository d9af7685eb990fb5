# Holding and resending requests at the gateway

## The problem

No libSQL client retries, and after any status but 200 some drop their baton and run the rest of a transaction outside it. So the gateway
must hide what it can, and be exact about the rest: a refusal promises that nothing committed. These choices rest on argument and on the
fault run; the alternatives weren't measured.

## Decisions

**No time-out on a call.** A writer may wait 30 s for its lock, and a paused compute must be left within 3 s, so no one time-out serves. While
any call to a compute is overdue, one task pings it. A missed ping is reported to the catalog, and new requests are kept back, where they can
still go elsewhere. Calls already sent are given up only when the catalog agrees, or after 10 s of silence. Giving up sooner would gain
nothing, since there is no new owner yet, and would turn a stall into `OUTCOME_UNKNOWN`. A wake is the exception: it has [a safe second try](../operations/detours.md#late-wakes).

**One resend.** The request may be what ended its compute, so it is never left unanswered more than twice. See [databases that crash computes](../operations/crashes.md).

**Routes are guesses.** The cache is never told of a change. The compute checks the database's id, and a wrong guess costs one round trip.
Pushing changes to every gateway would make each suspend cost a message for each gateway.

**A merged lookup shares only success.** A "not found" from a lookup that began before a request arrived could deny a database that had been
created in between. A merged wake lasts until the compute's first answer, not just the catalog's; otherwise a second request could be placed
on another compute while the first was still waking it.

**The wake queue takes turns by team**, and when full it refuses the longest line. With one line, a team's storm fills it for everyone. Only
a database that the catalog shows as idle queues at all.

## What we got wrong

The fault run found the first two within minutes of its first start.

- We argued that a stale route can only give `NotHere`. But a compute checks the baton first. After a delete and a re-creation, a gateway with
  the old id failed the new database's open transaction with 400, in 8 of 9 runs. A refused baton now makes the gateway check its route.
- We argued that a replica commits nothing, so anything can be sent to it again. Inside a transaction the second copy reached the same
  connection, which refused the used baton by status. That is now `TRANSACTION_ABORTED`.
- A wake over its team's quota looked like any unavailable database, so it was held for 20 s and kept asking the catalog: the very load that the
  quota is there to stop. It has its own error now, and is refused at once.
