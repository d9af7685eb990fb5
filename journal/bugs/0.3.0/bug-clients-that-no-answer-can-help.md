# Defects that no answer of the server's can cure

Trials with the real clients and independent testers found these. Each stays open, with an expected failure in `clients::sync` or a script among the known issues. The libSQL causes were checked in the source of its Rust crate 0.10.0, which the Python and JavaScript packages wrap.

| defect | why the server can't help |
| --- | --- |
| A script with a PRAGMA such as `journal_mode` writes only the local file | `should_execute_local` takes a text with an unsupported statement for an empty list, all of which only reads. No request is sent |
| `query_only` and temporary tables don't bind a replica's writes | They run locally by the same rule. The write that follows is byte for byte a wanted one |
| An offline write succeeds, and never arrives | It sends no request. A read-only file makes it fail at once, [as was tried](../../decisions/clients/local-copies.md#no-endings-no-leaps-and-a-writable-file), but Python then drops a local script with no error, then or later. Both kinds of client fetch the file alike. Taking the pushed frames would let a token replace pages unchecked |
| An offline `sync()` succeeds without a gateway | `sync_offline` turns `HttpDispatch` into success. No server is reached |
| JavaScript starts no offline timer | No request is sent |
| A write is called failed because its pull was | `SyncedStatement::execute` returns the pull's error before the write's result. The write's request names no copy, and the pull may never arrive |
| Python's reads miss a pull beside an open cursor, or after `BEGIN READONLY` and `commit()` | The connection's own read transaction keeps its snapshot. The file gets the right pages, by a correct program's requests |
| A partial copy of `@tursodatabase/sync` 0.7.2 can't pull after `checkpoint()` | It fails as it reads its own empty WAL, whatever the answer holds. A whole first download would need to know the version, which no request names |

A proxy recorded what Python's `libsql` 0.1.11 and `@libsql/client` send:

| case | requests |
| --- | --- |
| the script with a PRAGMA, also in `libsql-experimental`; an offline write; `VACUUM`; `ANALYZE` | none |
| JavaScript's offline timer, for 20 intervals | none |
| Python's, for 3 intervals after a `sync()` across a generation's end | none, and the copy lacked a commit |
| a `DELETE` under `query_only` | a `describe`, a `batch` and a pull, as without it. The PRAGMA isn't sent |
| a pull beside an open cursor, or after `BEGIN READONLY` and `commit()` | those of a plain replica. Another connection to each file saw the new row |
| a pull beside a cursor at a generation's end | those of a plain replica, up to the checkpoint that fails |
| a pull by a worker whose file another has taken past an end | those of a lone replica that is as far behind |
| an insert whose pull is cut before the gateway | the insert, which committed. The client reported an error. [An overload](../open/bug-overload-fails-a-replicas-committed-write.md) no longer does that at once |

[A revoked partial copy](bug-partial-copy-hangs-after-one-failed-fetch.md) and [a conflicting pull](bug-conflicting-pull-locks-the-copy.md) have their own entries.

A token that a team signs itself is trusted for its `iat`, so a signer whose clock is behind gives it older rows. The server has no other evidence of when it was signed.
