# A shape is a filter over the feed, and the server keeps nothing for it

Screens use `@electric-sql/client` or TanStack DB, which speak Electric's shape protocol. A browser must see only its own rows, so a token has to be able to fix the table and the filter. I read the clients' source (1.5.28 and 0.4.10) to learn what they need.

## Invariants

1. Whenever an answer ends with `up-to-date`, the messages so far give exactly `SELECT columns FROM table WHERE filter` at the position in `global_last_seen_lsn`. That is never within a transaction.
2. An answer that has messages is followed by `up-to-date` without a wait. TanStack DB shows nothing until then.
3. An offset and a handle mean the same on every gateway. Any that can't be continued gets 409 and `must-refetch`, and never silence. No other failure has status 409.
4. A token with a shape opens `v1/shape` and nothing else, in every release.
5. What such a token is sent, errors included, depends on no value outside its rows and columns, nor on any from before its time. It can learn the database's position and times of commits, and roughly how many rows the table has.
6. A parameter is bound, and is never part of SQL's text.
7. An answer that has messages ends within no transaction but a snapshot. A transaction's deletions come before its other messages.

| event | what it does |
| --- | --- |
| a restore | It is a commit, so the shape gets its net changes. If it changes the table's columns, see below |
| a fail-over or a suspend | Nothing. The client retries a 503 itself |
| a reset, a rewind that loses the offset's commit, or an expired offset | `must-refetch` |
| a change of the table's columns, types or collations, or its drop | `must-refetch`. The next call gets 400 if the table or a column of the shape is gone. A name in double quotes is never read as a string, since `"owner" = $1` could then match every row |
| an erasure | 404. The gateway keeps no rows after a call. What a browser has is beyond reach |
| a revoked or expired token | 401, which ends a wait too. A new token goes on from the offset, unless its shape differs or the next changes are older than it: `must-refetch` |
| a budget or a block | `BLOCKED`, but with status 429. The client takes any 409 for `must-refetch`, and would blank the screen and loop. After a 429 it keeps its rows, and goes on once the block is lifted. Answers count in `bytes_sent` |
| a browser's or a CDN's cache | Every answer is `no-store`. Electric lets CDNs keep answers, but there the URL names the shape. Here two users' URLs can be equal, and a kept answer would outlast a revocation and an erasure |

## Choices

| question | chosen | others |
| --- | --- | --- |
| who evaluates a filter | SQLite, in a table of one row with the columns' affinities and collations. So a filter means what it does in a `SELECT` | An evaluator of our own would be a second copy of SQLite's rules. The primary would have to wake |
| when | After the read, which all shapes of a table at one place share | As a sink in the read, which I had planned. Each browser would then fetch the same commit from the page server |
| a client's filter beside a token's | A statement of its own, run only on rows that the token's has passed, and only on its columns | Joined with `AND`, a filter that raises an error would tell of other rows |
| the handle | A digest of the shape, and a random number for each snapshot | A digest alone. After a 409 the client bans the old handle, so an expired offset would stall it |
| the offset | The position, a digit for invariant 2, and the feed's cursor in decimal digits | `POSITION_INDEX` can't say where in a tree to go on |
| types | `text` for a column of text affinity, and `json` for all others | The client throws on `int8` if a row has `1.5`, and `int4` makes `NaN` of a text and rounds a large integer. SQLite allows all three in an `INTEGER` column. A number's text is the same under `json` |

The age of a token is checked against the first change that its own filter passes, whatever the client's filter makes of it. Otherwise a made-up offset would let a client's filter ask, by 200 or 409, what deleted rows held.

`live_sse` is refused. The client would make its next offset out of the position alone, and if it got plain JSON it would take the offset and drop the rows. Subsets and `log=changes_only` are refused too, since an ordered and limited query needs a compute.

## What it costs

In one run on four shared cores, a first load of 200,000 rows of 110 bytes took 0.85 s. With a filter that passes 200 of them it took 0.69 s, since the read is the same. Many shapes that wait on one busy table haven't been measured.

## Second reader

The design is sound, and invariants 3 to 6 held [on real processes](../../measurements/shapes-parquet-and-budgets-tested.md). Invariant 1 failed in UTF-16 databases, and a filter could outrun its time within one row. Both are fixed.

## Costly filters

A browser could keep its team's four turns at filtering busy, for about 10 s a call. A client's own filter is now *costly* if its tokens and patterns' bytes, times the answer's bytes, are over 2^27. Those get one of a team's turns. They hold their rows while they wait, so the ninth in line gets `OVERLOADED`.

| option | why not |
| --- | --- |
| One turn for each token | A browser can ask its server for more tokens, and all the users of a public shape may share one |
| Try each filter for a moment, and then move it to a slow line | Each call of a flood would still cost that moment, and a row can't be interrupted |
| Refuse costly filters | The estimate is an upper bound, and a first load with a long `IN` list passes it |

Beside four such calls, a cheap filter waited 9.3 s before, and 0.12 s after. An honest filter that is costly can still wait behind a hostile one of its team. Live updates have few rows, so they are seldom costly.
