# The functions that Turso preloads

Queries written for Turso failed on `generate_series`, `median`, `sha256` and the like. Each had to stop at the time limit, charge its memory, and give the same answer in a replay.

| need | options | choice |
| --- | --- | --- |
| `median`, `percentile` | SQLite's own, or a window function in Rust | SQLite's, which costs a connection nothing. Its quicksort runs within one instruction, and a chosen order makes it quadratic, so a patch calls the progress handler in each pass. The guess that values which rise and then fall would show this was wrong: two million took 0.2 s. The test builds the true worst order |
| `generate_series` | SQLite's `series.c` isn't in the amalgamation. rusqlite's port overflows at the largest integer, and gives nothing for `(10, 1, -4)` | a module of our own |
| hashes, encodings, patterns, edit distance | sqlean's C, whose patterns backtrack and whose memory isn't SQLite's | RustCrypto, `data-encoding`, `regex-automata` and `strsim`, behind one wrapper that has the limits. `REGEXP` moved onto it too |

`regexp_replace` needs three bounds. Each search may go through the rest of the text, so it looks at the clock between matches. A replacement may name a long group many times, so room is taken for each. A search may keep every group's place in every state, so a pattern's memory is counted once for each group.

A connection registers 22 more functions and a module. In a loop that opens and closes plain connections, 23 more functions took 2 to 3 µs in two runs of three, and 12 µs in the other, on a busy machine.

## Beside the originals

2,500 random series gave the rows of SQLite 3.53's shell. 311 calls were compared with sqlean's, which showed one loss: the library reads `$1_$2` as a group named `1_`, and gives nothing for an unknown group.
So `fooBar` became `foBar` where sqlean gives `foo_Bar`. The library has no way to change that rule, so the replacement is parsed here, and an unknown group is an error.
