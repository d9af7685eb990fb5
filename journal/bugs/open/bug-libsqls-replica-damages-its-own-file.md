# libSQL's embedded replica damages its own file (open)

An independent tester found these. None harms the server's data.

| trigger | result | cause | script in known-issues/ |
| --- | --- | --- | --- |
| `PRAGMA optimize`, or setting `application_id` | every later pull fails | the client runs it locally | `pragma_optimize_ends_an_embedded_replica` |
| `VACUUM`, and then a checkpoint | 1,495 of 1,500 rows, with no error | the checkpoint removes the frames that would conflict | `replica_reads_wrong_rows_after_vacuum_and_a_checkpoint` |
| `syncInterval`, and a transaction that loses its gateway | reads go back, or pulls stop | a replaced connection's timer seems to run on | `replica_with_a_timer_stops_after_a_lost_connection` |
| `migrate()` | its token's cascades fail from then on | its two PRAGMAs go on streams of their own | `replicas_migration_stops_every_cascade` |

A script with `ANALYZE` or `CREATE TEMP TABLE` also runs locally, with all its writes. In a transaction or a batch, the client refuses maintenance.

**Fixed in part.** A replica that `@tidewell/client` opens sends those writes to the server, and pulls on a timer in JavaScript. A refusal would have been simpler, but SQLite advises every program to run `PRAGMA optimize`.

**Cost.** The timer's pull blocks the event loop, since the client's `sync()` does. A worker thread would need a second connection, which is the defect.

**Left.** libSQL's own clients have all four. Nothing in a pull shows the server the first three. For the last, the server could end a guard at an `ON` from the connection that began it, which hasn't been tried.

**Test.** `an_embedded_replica_that_it_opens_stays_the_servers_copy` passes, and the four scripts are expected to fail.
