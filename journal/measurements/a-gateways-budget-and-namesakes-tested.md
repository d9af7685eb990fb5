# A gateway's budget and migrations of one name, under test

An independent tester ran these on loopback clusters, with a test build on three shared cores. So the times are rough. The gateway had `--memory-mb=1024` unless a line says otherwise.

## Found

- [Feeds and shapes waited for the room that they held](../bugs/quotas/bug-feeds-wait-for-the-room-that-they-hold.md). That is fixed, except for giant rows: six shapes with a row of 34 MB each stood still for 22 s, and five got 429. One alone takes 0.6 s.
- [`resume` took the wrong namesake](../bugs/tokens/bug-resume-takes-the-wrong-namesake.md), in two ways. Both are fixed.
- A draft on a preview stops the migration of its parent's group. That is open, and `preview_tokens::a_previews_draft_does_not_stop_the_migration_of_its_parents_group` is expected to fail.

## Held

| load | result | the gateway's peak |
| --- | --- | --- |
| after the fix: 96 feeds and shapes of four teams, beside writes of up to 9 MB, evictions, pulls, exports, dumps and hang-ups, for 15 s | All 96 copies equalled their queries. All 2,670 calls got 200 | 373 MiB |
| before it, with 400 followers of eight teams and the default budget, for 10 s | All 400 equalled their queries. All 5,808 calls got 200 | 350 MiB |
| after it: 192 feeds, shapes, pulls and exports of four teams at once | All got 200 | 248 MiB |
| 280 sockets of four teams, each asking for 99 streams and 800 kB | Streams and requests past the share got `OVERLOADED`, and no socket closed | 171 MiB |
| 300 answers of 800 kB at once | All arrived | 143 MiB |
| 100 slow readers of 12 MB, beside four writes that return up to 800 kB | No answer broke off, and each write had its answer. The compute refused 33 readers for memory, where 0.4.0's refused 8 | 236 MiB |
| six feeds at once, each with a row of 50 MB | All arrived. A shape of such a row gets `TOO_LARGE` | 203 MiB |

A cluster was rolled from 0.4.0 in three steps, and finalized. At each of the four stages, both gateways ran migrations, shapes and exports, and took each other's cursors. Four scans of 500 rows counted as none before the upgrade was final, and as 2,000 afterwards. A migration from before could be resumed.

A team's block refused feeds, shapes, pulls, dumps, exports, diffs, branches, resets, restores, imports and SQL. A database's spent budget refused its feed, shape and export, and left its neighbour alone. After an erasure and a deletion, the invoice's four lines added up to the team's total in every figure.

## Not tried

Imports and calls on history beside a full budget, HTTP/2, protobuf, the console, and crashes of a gateway's jobs. No run had a limit from the kernel: the peaks are `VmHWM`.
