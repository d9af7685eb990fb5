# Shapes, Parquet, budgets and slow exports, tested by a second reader

These ran over HTTP against a development build of `tidewell up`, on a saturated machine. So the times are rough.

## What didn't hold

Both are fixed, with tests in `crates/libraries/feed/tests/feed/shapes.rs`.

- **In a UTF-16 database, a filter chose other rows than `SELECT` does,** a token's filter too. The table of one row was always in UTF-8, where texts sort otherwise and a cast between text and blob gives other bytes. `a > $1` both sent rows that it shouldn't have, and left others out. The table now has the database's encoding.
- **The limit of 10 s on filters didn't hold within a row.** SQLite asks the progress handler only where its program jumps, and a chain of `OR`s has no such place. With 60 patterns on values of 7 and 5 MB, there was no answer in 70 s. A browser could so take all four of its team's turns at filtering. A row is now refused beforehand if its longest value that is read, times the filter's tokens and patterns' bytes, is over 2^31. A cap on the number of patterns would have refused cheap filters too, and the engine's guard on `LIKE` needs one of the engine's connections.

## What held

| tried | result |
| --- | --- |
| 20 filters on each of 8 kinds of table in UTF-8, with mixed types, collations, NULL keys, `REPLACE`, changed keys, `VACUUM` and restores | all 6,560 comparisons with `SELECT` were equal. No key was inserted twice, or changed while absent |
| a shape's token on 17 other endpoints and a WebSocket, in this release and in 937884c9 | refused by all. A token without a shape opened SQL in both |
| 39 bad, deep or prying filters, other tables and hidden columns, and 10 malformed claims | no hidden value, and no crash |
| a new token with an old offset, another user's handle, and a filter's column renamed | `must-refetch` |
| a row that leaves or enters a shape | nothing of its other state is sent |
| an expiry, a removed key, `block_reads` and a team's block, each during a wait | 401 or 429, and no row |
| 1,000 pipelined calls for SQL, shapes, changes and preflights with different tokens, in random pieces on shared connections | each got its own answer |
| rows of 7 MB | whole, in a snapshot and in an update |
| `follow --format parquet` killed 42 times, beside killed computes and gateways, 43 restores, 17 databases made anew and 27 feeds turned off and on | 520,654 lines with no gap or double. The manual's view in DuckDB equalled all 10 tables |
| 28 blocks and lifts, during pipelines, batches and scripts of 20 transactions | none of 2,688 transactions was split |
| one long request under a budget of 3,000 rows | it wrote 3,800, or 3,500 across a drain, and all were counted. Across a kill it wrote 3,800, of which 3,200 were counted, as the manual allows |
| a compute paused for 2.5 s and 5 s, with requests arriving for about 0.6 of a core | no `OVERLOADED`. After 12 s, 51 of 458 got it. That backlog was about 7 s of CPU, well past the 2 s at which refusals begin |
| an export whose store is paused for 34 s and then killed | curl fails in HTTP/1.1 and 1.0, and `tidewell db export` fails and leaves no file. curl leaves the one byte that it got |

With the fixes, 8,800 comparisons were equal, of which 4,000 were in UTF-16, and the 60 patterns got 400 in 0.4 s. A second run of the budgets gave the same, but the kill let 5,000 rows be written and 3,600 counted. Most pauses of a compute, from 1 s up, gave the writes in flight `OUTCOME_UNKNOWN`.

No real proxy stood before the export, and no Electric client took part.
