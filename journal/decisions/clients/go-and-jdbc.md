# Go's hidden rollback, and names that were ignored

An independent tester ran libsql-client-go 9d5d30a and DBeaver's JDBC driver 909e528, and found one wrong result with each.

## Half of a Go transaction committed

**Cause.** The driver sends an `Exec` of several statements as a batch, and adds a `ROLLBACK` that runs if one fails. The program sees only the statement's error, and may go on, as it can on a file. Its next write then committed alone. The same step also cleared the state of a transaction that a suspend had aborted.

| option | outcome |
| --- | --- |
| skip the step, as if the program had a file | Refused. Another client that sends these bytes asks for a rollback, and would get a commit |
| know the driver by `x-libsql-client-version` | Not needed. The header doesn't reach the compute, and adding it is a change of format |
| roll back, and leave the stream aborted | **Chosen.** It only refuses, and any client gets out with `ROLLBACK` |

The rule goes by the batch's form, on versions 1 and 2, whose clients can't ask whether a transaction is open. A script that both begins and commits its transaction is exempt, since that is also the form of `@libsql/client`'s `batch`.

**Tests.** `failed_requests::go` sends the requests that the driver's source builds. It doesn't run the driver, which is published only as a Go module.

Reading the source showed one more defect, which was not run: a script of over 20 MiB goes in batches without conditions, and the driver commits without reading their steps' errors. A program that means to ignore errors sends the same bytes, so the manual lists it.

## A write reached another database

**Cause.** The JDBC driver sends `db_name` in `x-namespace-bin`. Tidewell ignored that header, and took the token's database.

We then went through all that can name something in a request, in the sources of the Rust, Go and JDBC clients and in the protocol's description.

| what | before | now |
| --- | --- | --- |
| `x-namespace-bin` | ignored | honoured, and refused if it isn't base64 |
| a header beside a path or the other header, with another name | the path won | refused |
| parameters after `?`, such as `db_name` | ignored | refused. A dump takes sqld's `preserve_row_ids`, since it always keeps rowids |
| a host under `--domain`, beside a path or a header | gives way | the same, because a gateway's own name may lie under that domain |
| `x-turso-encryption-key` | refused | the same |
| `remoteEncryptionKey` on a WebSocket | [never sent](../../bugs/open/bug-encryption-key-is-ignored-on-a-socket.md) | the same. Go's `WithRemoteEncryptionKey` isn't sent there either |
| `replication_index` | ignored | the same. Clients send back only one that a server gave them, and Tidewell gives none |

**Test.** `a_request_runs_only_in_the_database_that_all_its_names_mean`.
