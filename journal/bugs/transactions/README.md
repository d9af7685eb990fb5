# Transactions and streams

- [A batch that committed and waited again held up the next writer](bug-batch-after-a-commit-holds-up-the-next-writer.md)
- [A batch committed half after its BEGIN had failed](bug-batch-commits-half-after-its-begin-times-out.md)
- [A batch could conflict behind a `COMMIT` that failed](bug-batch-conflicts-behind-a-refused-commit.md)
- [A deferred batch could still conflict](bug-batch-that-names-a-virtual-table-conflicts.md)
- [A batch that optimized could conflict](bug-batch-that-optimizes-conflicts.md)
- [A batch with a stored COMMIT conflicted](bug-batch-with-a-stored-commit-conflicts.md)
- [A cancelled write could still commit](bug-cancelled-write-commits-when-its-request-gives-way.md)
- [Claims used CPU that nothing counted](bug-claims-use-cpu-that-nothing-counts.md)
- [A committed transaction was called aborted after a move](bug-committed-transaction-is-called-aborted-after-a-move.md)
- [A conflict came as a plain SQLITE_BUSY](bug-conflict-is-a-plain-busy.md)
- [A conflict over protobuf lacked its code](bug-conflict-over-protobuf-lacks-its-code.md)
- [A connection failed for ever after a failed ROLLBACK](bug-connection-fails-for-ever-after-a-failed-rollback.md)
- [Deferred batches conflicted](bug-deferred-batches-conflict.md)
- [A drain called a running `COMMIT` aborted](bug-drain-calls-a-running-commit-aborted.md)
- [A dropped cursor skipped the rest of its batch](bug-dropped-cursor-commits-half-its-batch.md)
- [A dropped temporary table still expired its stream](bug-dropped-temporary-table-expires-its-stream.md)
- [A failed `ROLLBACK` and a description crashed a compute](bug-failed-rollback-and-a-description-crash-a-compute.md)
- [A hang-up left the transaction open](bug-hang-up-leaves-the-transaction-open.md)
- [A large batch was refused for ever after a time-out](bug-large-batch-is-refused-for-ever-after-a-time-out.md)
- [A large cursor forgot its temporary table](bug-large-cursor-forgets-its-temporary-table.md)
- [A large cursor left a transaction that never was](bug-large-cursor-leaves-a-phantom-transaction.md)
- [Large WebSocket batches were refused](bug-large-socket-batches-are-refused.md)
- [The lock holder's batch waited behind its waiters](bug-lock-holders-batch-waits-behind-its-waiters.md)
- [A lost reader failed another's old connection](bug-lost-reader-fails-anothers-old-connection.md)
- [A statement under an old baton was told that its committed transaction was aborted](bug-old-baton-is-called-aborted.md)
- [A protobuf blob was called malformed](bug-protobuf-blob-is-called-malformed.md)
- [A reader was aborted because writers waited for each other](bug-reader-is-aborted-because-writers-wait-for-each-other.md)
- [A transaction that only read took the write lock](bug-reading-transaction-takes-the-write-lock.md)
- [A refusal left a transaction open](bug-refusal-leaves-a-transaction-open.md)
- [A script that had changed temporary rows was told that it had done nothing](bug-refused-script-has-changed-temporary-rows.md)
- [A repeat of a failed `COMMIT` never learned its outcome](bug-repeat-of-a-failed-commit-never-learns-its-outcome.md)
- [A repeat on a socket confirmed another transaction](bug-repeat-on-a-socket-confirms-another-transaction.md)
- [A repeated request ran again behind its ROLLBACK](bug-repeated-baton-runs-again-after-a-rollback.md)
- [A repeated COMMIT found no transaction](bug-repeated-commit-finds-no-transaction.md)
- [A repeated COMMIT was called aborted](bug-repeated-commit-is-called-aborted.md)
- [A repeated `COMMIT` was refused, though it had committed](bug-repeated-commit-is-refused-though-it-committed.md)
- [`ROLLBACK` failed on a forfeited stream](bug-rollback-fails-on-a-forfeited-stream.md)
- [An error from the schema did not bind its transaction](bug-schema-error-escapes-the-snapshot.md)
- [A script conflicted over what it was not told](bug-script-conflicts-over-what-it-was-not-told.md)
- [A SELECT that writes was never replayed](bug-select-that-writes-is-never-replayed.md)
- [Skipped rows left a gap of rowids that was filled](bug-skipped-rows-leave-a-gap-that-is-filled.md)
- [A snapshot outlived its transaction](bug-snapshot-outlives-its-transaction.md)
- [A used baton ran without a limit](bug-stale-baton-runs-without-a-limit.md)
- [A statement that was prepared before `BEGIN` ended its transaction](bug-statement-prepared-before-begin-ends-the-transaction.md)
- [Statements committed alone after SQLite had rolled back](bug-statements-commit-alone-after-sqlite-rolls-back.md)
- [A steady reader of a cursor was cut off](bug-steady-reader-of-a-cursor-is-cut-off.md)
- [Stored scripts were read without a limit](bug-stored-scripts-are-read-without-a-limit.md)
- [A temporary table vanished at a repeated `COMMIT`](bug-temporary-table-vanishes-at-a-repeated-commit.md)
- [Too many streams closed their whole socket](bug-too-many-streams-close-a-socket.md)
- [Unchanged pages raised the position](bug-unchanged-pages-raise-the-position.md)
- [A WebSocket's transactions deadlocked behind waiting writers](bug-websocket-transactions-deadlock-behind-waiting-writers.md)
- [A write that had waited for a claim outlived its client](bug-write-that-waited-for-a-claim-outlives-its-client.md)
