# Repeated writes, stand-ins, leases and retirements under test

A second reader ran these on real processes of a development build, on four cores of a saturated machine. The times show only what hung.

## Repeated writes

For 100 s, 34 clients wrote through two gateways: single statements, pipelines and scripts with three commits, batches in a transaction, `BEGIN CONCURRENT`,
cursors, WebSockets, streams with a baton, and transactions of 6 MB. There were 26 faults. Computes were paused or killed: alone, one after another, with their
records waiting at paused log nodes, with a page server, or with the leader. Of 17,365 requests, 17,307 succeeded and 58 gave `OUTCOME_UNKNOWN`.
A read from cold found no row twice and none missing, and each of the 58 had indeed committed.

Then a gateway was frozen between its two tries, with a write of each kind but the large one in its hands. No row was stored twice, and none that had been undone came back.

| meanwhile, after a take-over | the first copies had committed | they had not run |
| --- | --- | --- |
| nothing, a large transaction, or more commits and an eviction | unknown | succeeded |
| a restore, a reset, a deletion and undeletion, or a rebuild | unknown | unknown |
| nothing, before an upgrade from 937884c9 was final | unknown | unknown |
| that upgrade was finalized | unknown | not tried |

Pushes of local copies, and rewinds, were only read.

## Outages of the catalog

Two members and a page server were killed, and 25 s later a second page server was paused for 20 s. Six databases of a team each updated a random row
four times a second, and read it back from a replica. Every answer was right, and so was a read from cold afterwards. A database was erased 12 s after the outage, when no guest was left.

One of the six wrote 1.5 MB each time, with `--ingest-mb=64`. That showed the one fault that was found.

| | the other five's longest read | their reads while the second server was paused |
| --- | --- | --- |
| before | 35 s, until the catalog was back | 5 |
| with an eighth of the budget kept for small guests | 0.8 s | 383 |

When the store lost a pack in the outage, reads that needed it gave `UNAVAILABLE`, and the guest changed nothing in the store. A commit to a row that had
been read before the loss was taken, as [the promises](../../docs/promises.md) allow. It could be read once the pack was back.

A team's tokens were revoked seven times while another gateway served them: undisturbed, with that gateway paused, with the leader killed or paused, with both,
with all members restarted, and just before an outage. All 1,965 requests that were sent after a revocation had returned were refused.

## A starved compute under a new leader

A compute with six busy databases was stopped again and again, for spells that grew to 0.9 s with 50 ms between them. After 6 s of that the leader was killed.

| in six rounds | declared dead by the settled leader | by the new one | failed writes |
| --- | --- | --- | --- |
| 937884c9 | 0 | 2 | 12 |
| now | 0 | 6 | 0 |

## Retirements

Four computes of six got SIGTERM while every database had a transaction open. One stayed away and left the list. The others started again after 59.3, 60 and 66 s,
the last two as new nodes, and all three were healthy. A compute that was drained by hand and left running was not retired. Every database had its commits, and no row of an open transaction.

## Changes that were only read

- **A new log node's share of the notes.** Each note that a share leaves out raises the mark that a full ring would raise, so a rebuild can only become more cautious. A giver with many
  notes among givers with few now hands on fewer than the newcomer has room for.
- **The test of an unanswered write in `gateway::fail_over`** is stricter. It used to accept a missing row, and now wants exactly one, whatever the answer was.
- **The scenes in which a record that a take-over left out stays out** are as strict. Their client hangs up 10 ms before the kills, long after the record was sent. Neither version asserts that it arrived.
