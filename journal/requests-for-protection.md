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
A statement counts as having an action if the authorizer lists more writes for it with foreign keys on than off.

## Deleted text in an export

`VACUUM INTO` would have been short, but it renumbers rowids, needs every collation and function of the schema, and fails on a damaged database, whose export is its rescue. So the export walks the trees
itself, and zeroes what they don't use.

That left two places. `sqlite_stat4` keeps samples of keys, and is emptied. A full-text index keeps a deleted row's words until a merge. Merging every index would slow each export and rewrite sound tables,
so the leaves' words are compared with the vocabulary first. A deleted row whose every word is in other rows too can leave those words' positions behind.

## Text that isn't UTF-8

U+FFFD lost the bytes of any row that was read and written back. Sending a blob keeps them, but silently changes the type, and look-ups then miss. So the statement fails, as it does on sqld.
