# What ALTER COLUMN has to read and write

libSQL's `ALTER COLUMN` swaps a column's text in the schema and looks at no row. That takes milliseconds, and can leave a file that fails its integrity check. Our first version went to the other
end: whatever had changed, it updated every row twice and rebuilt every index twice. That was slow, and still wrong. It turned `'00123'` into 123, checked the table's own references but not those to it,
and changed values under a full-text index with the triggers off.

Now it compares the two definitions and does only what the difference needs. [The manual](../../../docs/sql.md#alter-column) has the table.

## A new default

A row that is older than an `ADD COLUMN` holds no value for the column, and reads as the present default. In libSQL such rows silently change with it. They must be found first.

| way to find them | outcome |
| --- | --- |
| prove from the schema that the column was never added: it precedes a `UNIQUE` one, or isn't written as `ADD COLUMN` writes it | unsound. `INSERT INTO a SELECT * FROM b` copies short records as they are, into a table that was never altered. A test has this case |
| look at the first row only | unsound. An update makes any row whole |
| fill in the rows at `ADD COLUMN` | makes that statement slow, and says nothing of imported files |
| scan without the lock, and trust the result | the same copy could add short rows before the lock is had |
| **give the column a random default for one scan, and see which rows show it** | one read of the table, and no write unless there are such rows |

So milliseconds are out of reach without changing old rows' values. What remained was to keep the store's latency out of the lock: outside a transaction the table is read once before the lock is asked for.

The table had 2.6 million rows and two indexes, in a file of 1.0 GB. The cluster was `tidewell up` with the stand-in store's default latency. One other client inserted a row every 10 ms.
The machine had 32 cores and a load average of 70 to 130, so the figures are rough. The new rows are the range of three runs of the optimized development build, and the old one is one run of a release build.

| | warm: statement | longest other write | cold: statement | longest other write |
| --- | --- | --- | --- | --- |
| a34308e | 43 s | refused after 30 s | 72 s | refused after 30 s |
| the scan alone, as in a transaction | 0.31 to 0.42 s | 0.31 to 0.42 s | 5.0 to 6.2 s | 5.0 to 6.2 s |
| with the read before the lock | 0.58 to 0.77 s | 0.27 to 0.42 s | 5.0 to 6.3 s | 0.35 to 0.47 s |

An earlier run of a34308e took 18 s warm and 75 s cold. drizzle-kit always sends the statement in a transaction, so it gets the middle row.

The read before the lock at first never finished beside that writer. The statement found its snapshot stale, gave the lock up as it rolled back, and read the table again. It now keeps the lock for its second try.

## A new type

Leaving the values alone, as libSQL does, leaves text in an `INTEGER` column, which comparisons and indexes then miss. So values are converted, but only if each can be converted back. That is strict:
`'19.90'` is refused as a `REAL`. The server can't know whether the last zero matters, and one `UPDATE` with a `CAST` says that it doesn't.

Even a lossless conversion changes a value's words, as from 7 to 7.0. Firing the update triggers would mend a full-text index, but would also stamp every `updated_at`. Rebuilding the index is impossible if it is contentless,
and wrong if its triggers leave rows out. So the change is refused when such an index may be fed from the column. That is judged from the words in the views and triggers between them, which errs toward refusing.

An update can't convert the key of a `WITHOUT ROWID` table: it looks for each row under the converted key, and skips it. The closing integrity check caught that, and it is now refused by name.
