# Clients and proxies

- [A direct write beside a stamped change stopped a copy (open in part)](bug-direct-write-beside-a-stamped-change-stops-a-copy.md)
- [Knex failed for ever after a failed COMMIT](bug-knex-fails-for-ever-after-a-failed-commit.md)
- [Knex failed for ever after a statement of over 32 MiB](bug-knex-fails-for-ever-after-a-large-message.md)
- [Knex failed for ever after one HTTP error](bug-knex-fails-for-ever-after-an-http-error.md)
- [Knex hangs on a large result over HTTP](bug-knex-hangs-on-a-large-result.md)
- [Knex lost acknowledged writes after a failed COMMIT](bug-knex-loses-writes-after-a-failed-commit.md)
- [Knex's socket died while idle behind nginx](bug-knex-socket-dies-while-idle-behind-nginx.md)
- [Missing effects stop a lone copy (open)](bug-missing-effects-stop-a-lone-copy.md)
- [Behind nginx, a cut result passed for a whole one](bug-nginx-passes-a-cut-result-as-whole.md)
- [A copy from 0.3.0 made a trigger's deletion twice](bug-old-copy-deletes-twice.md)
- [A probe hung Python behind nginx](bug-probe-hangs-python-behind-nginx.md)
- [A pushed `REPLACE` fired a deletion's trigger](bug-pushed-replace-fires-a-deletions-trigger.md)
- [Python's second commit() succeeded with nothing stored](bug-python-commit-again-reports-success-for-nothing.md)
- [Python committed half a transaction after a failed COMMIT](bug-python-commits-half-after-a-failed-commit.md)
- [Python's `connection.executescript` hid that its savepoint was refused](bug-python-connection-script-loses-its-savepoint.md)
- [Python's script was refused after part of it had committed](bug-python-script-is-refused-after-part-committed.md)
- [Python's script was unwatched on a new connection](bug-python-script-is-unwatched-on-a-new-connection.md)
- [Python's script lost its savepoint](bug-python-script-loses-its-savepoint.md)
- [Python's next write committed alone after a rollback in a cursor](bug-python-write-commits-alone-after-a-rollback-in-a-cursor.md)
- [Python's write deadlocked with its own cursor](bug-python-write-deadlocks-with-its-own-cursor.md)
- [A replica read another value in an added column](bug-replica-reads-another-value-in-an-added-column.md)
- [A reset can bar only some copies (open in part)](bug-reset-hides-unbarred-copies.md)
- [One task's time-out aborted another's transaction](bug-rust-time-out-aborts-another-transaction.md)
- [A time-out in an upload aborted another task's transaction](bug-rust-time-out-in-an-upload-aborts-another-transaction.md)
- [The same change was refused for the form of its time (open in part)](bug-same-change-is-refused-for-the-form-of-its-time.md)
- [A second push drops an edit of a trigger's row (open)](bug-second-push-drops-an-edit-of-a-triggers-row.md)
- [A transaction that began after a PRAGMA was refused](bug-serverless-begin-after-a-pragma-is-refused.md)
- [The serverless client committed alone after a drain](bug-serverless-commits-alone-after-a-drain.md)
- [The serverless client committed alone after a second move](bug-serverless-commits-alone-after-a-second-move.md)
- [The serverless client committed alone after five seconds](bug-serverless-commits-alone-after-five-seconds.md)
- [The serverless client committed half after a network error](bug-serverless-commits-half-after-a-network-error.md)
- [The serverless client committed its second orphan](bug-serverless-commits-its-second-orphan.md)
- [The serverless client committed the rest of a Promise.all alone](bug-serverless-commits-the-rest-after-sqlite-rolls-back.md)
- [The serverless client committed what was queued behind its `ROLLBACK`](bug-serverless-commits-what-is-queued-behind-its-rollback.md)
- [An HTTP error took away PRAGMAs and temporary tables](bug-serverless-deletes-rows-after-an-http-error.md)
- [A cancelled BEGIN left its connection failing for ever](bug-serverless-fails-for-ever-after-a-cancelled-begin.md)
- [A second error hid that a COMMIT was aborted](bug-serverless-hides-that-a-commit-was-aborted.md)
- [The serverless client was sent to a wrong URL](bug-serverless-is-sent-to-a-wrong-url.md)
- [The serverless client got no mark after a large request](bug-serverless-is-unmarked-after-a-large-request.md)
- [The serverless client's savepoint committed alone](bug-serverless-savepoint-commits-alone.md)
- [The serverless client's straggler committed after a network error](bug-serverless-straggler-commits-after-a-network-error.md)
- [The serverless client timed out after its first rollback](bug-serverless-times-out-after-its-first-rollback.md)
- [The serverless client's write timed out after an earlier time-out](bug-serverless-write-times-out-after-a-time-out.md)
- [A savepoint's first write committed alone](bug-sqlalchemy-savepoint-commits-its-first-write-alone.md)
