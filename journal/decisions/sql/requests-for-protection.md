# Requests for protection

Several requests succeeded and did nothing: a client's encryption key, `PRAGMA key`, `max_page_count`, `secure_delete`, and any setting on a stream that closed at once.

## Refused, or left

`max_page_count` could be a stream's setting, but it guards only that connection, and most clients close theirs at once. `secure_delete` did zero the pages, but a branch from a minute before brought the row back.
Both are refused. `hard_heap_limit` was refused at first too, wrongly: it protects the sender's process, where no SQL runs. `locking_mode` answers `normal`, which is SQLite's own way to say no.

## A setting that ends with its stream

Refusing the PRAGMA needs no state, and is done for those whose loss is silent. On a WebSocket the close is a message of its own, so the gateway waits up to 250 ms for it after such a PRAGMA.
A client that keeps its stream pays that once.

`foreign_keys = OFF` can't be refused, since `drizzle-kit push` sends it alone.

| option | why not |
| --- | --- |
| refuse all but drizzle-kit's spelling | anyone may write that, and the manual had promised the other |
| let it hold for the token | every instance of an application shares a token, so one migration would turn off the constraints of all |
| refuse the token's cascades, from the compute's memory | built first. But an application sends it when it starts, the database is suspended 30 s later, and the next `DELETE` cascades as before |
| **the same, from the row** | built. It costs that PRAGMA one call to the catalog, and a write one look at an empty list |

It doesn't expire, since a process may believe it for weeks. The price is that a script which never turns foreign keys on again stops its token's cascades, with a message that names the cure.
A real `drizzle-kit push` that failed on a `NOT NULL` never sent its `ON`, and so stopped the cascades of every token without an expiry. Its ``CREATE TABLE `__new_`` now clears the note, as its `ON` would have a moment later.
A statement counts as having an action if the authorizer lists more writes for it with foreign keys on than off.

On a WebSocket, `@libsql/client` closes the stream of a `batch` or `migrate` only after the answer, too late for a refusal. But it always closes it, and its batch has a form: version 2, with a `ROLLBACK` on a
negated condition. That form now counts as a close. Refusing every lone setting would break the clients that keep their streams. The wait at first looked only at a script's last statement, so
`query_only = ON; journal_mode = WAL` was ignored 46 times in 100.

Three cases are limits of the clients. In each, two programs make the same calls or differ only in what is never sent, and the first is an ordinary, correct one, so both can't be refused.
The sender's address tells no two programs apart: one program has several behind a pool or in serverless functions, and several have one on a host or behind a proxy.

| what is sent | one program | its twin |
| --- | --- | --- |
| under one token, each on its own stream: `foreign_keys = OFF`, `foreign_keys = ON`, `DELETE` | turns keys off, on again, and deletes. The cascade must run | sends the first and the last, and another program the `ON`. It must not |
| `BEGIN`, `query_only = ON`, `COMMIT` and a close, and then a write | guards a transaction that turns out to have nothing to read. All must succeed | means the setting for its whole client. Something must fail |
| any statement on a WebSocket | has no key, and must be served | has `remoteEncryptionKey`, which the client passes on only over HTTP, and must be refused |

## Deleted text in an export

`VACUUM INTO` would have been short, but it renumbers rowids, needs every collation and function of the schema, and fails on a damaged database, whose export is its rescue. So the export walks the trees
itself, and zeroes what they don't use.

That left two places. `sqlite_stat4` keeps samples of keys, and is emptied. A full-text index keeps a deleted row's words until a merge, so every index is merged.

At first the leaves' words were compared with the vocabulary, to spare sound indexes, and one with a dead word was rebuilt. That leaked a deleted row whose every word is in other rows too, in order, and
with the trigram tokenizer most rows are such. It also missed FTS4's other languages, and `contentless_unindexed`, which refuses a rebuild. `optimize` alone left no deleted word in 27,600 random histories on stock SQLite.

That was the wrong conclusion. Exports of 200 histories with inserts and deletes of hundreds of rows kept deleted words in 14, and 1,212 words in one. FTS5 drops a deletion only in a merge into its highest level.
A deletion as large as the index brings every segment down to level 0, and `optimize` then merges them only into level 1. It does nothing at all to a lone segment.

| option | why not |
| --- | --- |
| `rebuild` | a contentless index has no text, and one with a `content` table may leave rows out on purpose |
| trim the empty levels from the index's record | it writes SQLite's private format, past defensive mode, and a lone segment still stays |
| add and delete one small row, and merge again | an index of one page is brought down beside it |
| **the same, with larger rows in between, until the record shows one segment in the highest level** | built. No word stayed in 400 such histories, and every search found the live rows |

Two kinds of index then went wrong. FTS5 takes `cont = t` for `content = t`, so such an index passed for one with its own text, and kept the passing row. A dump of such an index was not indexed again either.
And a tokenizer that drops digits left too few different words in the passing rows. A letter in front of each was no cure, so each word now has its number in letters too.
With `secure-delete`, a passing row left no segment, so earlier deletions stayed, and the largest row took 6 s in an index of 64-byte pages. The option is now off while a row passes.

FTS4 kept nothing in those histories. But its lone segment keeps the deletion of a row that was only in its `content` table. A passing row can't be deleted there, since FTS4 reads the words to delete from
that table, which may be a view or have triggers. So the export lists the segment a second time in the index's directory, and `optimize` merges it with itself, which drops the deletions and reads no content.
That needs defensive mode off, in the export's own connection only. Such a merge renumbers the blocks, so a second export would differ from the first. It is therefore tried first, and kept only if the leaves change.

## Text that isn't UTF-8

U+FFFD lost the bytes of any row that was read and written back. Sending a blob keeps them, but silently changes the type, and look-ups then miss. So the statement fails, as it does on sqld.

## The guard fails closed

The first twin above can't be told apart, but both can be refused, and only one of them loses rows. So a lone `ON` no longer ends a note, and neither does a table's name or a 65th token.
An `ON` covers its own stream. Covering only its request was the first plan, but a transaction is replayed in the request of its `COMMIT`, where its cascade would then have been refused.

A push by drizzle-kit would now stop its application's cascades every time. So its `ON` ends the note if its `OFF` made it, no other `OFF` has come, and the token's last change of schema but for indexes was a rebuild's rename.
Writes of rows don't break that sequence, since the application goes on writing under the same token. Any other note ends only by `PRAGMA tidewell_allow_cascades`.

A guard that lasts longer must refuse less. It went by a statement's text, and so refused a history on an empty database. A patch now builds each action as `RESTRICT`, which fails just when a row would be reached.
