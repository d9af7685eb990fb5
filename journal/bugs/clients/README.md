# Clients and proxies

- [Another task's write was undone with a `with db:` block](bug-another-task-writes-in-a-python-block.md)
- [Under asyncio, writes joined a transaction that nobody owned](bug-asyncio-keeps-a-transaction-that-nobody-owns.md)
- [Cancelled requests made a browser's write run twice](bug-cancelled-requests-double-a-browsers-write.md)
- [A copy that had created its trigger deleted twice](bug-copy-with-real-triggers-deletes-twice.md)
- [Celery lost tasks, and Optuna's workers died, because a query began a transaction](bug-dialect-begins-at-a-query.md)
- [A direct write beside a stamped change stopped a copy (open in part)](bug-direct-write-beside-a-stamped-change-stops-a-copy.md)
- [One row dated 9999-12-31 failed Django's queries by date](bug-djangos-dates-end-a-day-early.md)
- [Django's schema editor was refused in a transaction, although keys were off](bug-djangos-schema-editor-is-refused-with-keys-off.md)
- [Drizzle's `migrate()` with nothing to do stopped every cascade under its token](bug-empty-migration-stops-cascades.md)
- [Every request built a search for a push](bug-every-request-builds-a-search-for-a-push.md)
- [`executemany` dropped the rows before an error](bug-executemany-drops-rows.md)
- [A table that was named like a shadow left the feed, and turned read-only](bug-feed-drops-a-table-named-like-a-shadow.md)
- [The feed gave two rows one key](bug-feed-gives-two-rows-one-key.md)
- [Both drivers' feeds waited for ever at a bad certificate](bug-feed-waits-at-a-bad-certificate.md)
- [`follow` left databases out after a change of token](bug-follow-misses-databases-after-a-change-of-token.md)
- [`follow --once` ended before it had caught up](bug-follow-once-ends-after-a-pass.md)
- [An imported Django database got blobs for its hashes](bug-imported-django-hashes-become-blobs.md)
- [Over 20 transactions deadlocked in the JavaScript driver](bug-javascript-writers-take-every-turn.md)
- [Knex failed for ever after a failed COMMIT](bug-knex-fails-for-ever-after-a-failed-commit.md)
- [Knex failed for ever after a statement of over 32 MiB](bug-knex-fails-for-ever-after-a-large-message.md)
- [Knex failed for ever after one HTTP error](bug-knex-fails-for-ever-after-an-http-error.md)
- [Knex hangs on a large result over HTTP](bug-knex-hangs-on-a-large-result.md)
- [Knex's usual `afterCreate` hook hung, or was dropped](bug-knex-hangs-on-its-hook.md)
- [Knex lost acknowledged writes after a failed COMMIT](bug-knex-loses-writes-after-a-failed-commit.md)
- [Knex's socket died while idle behind nginx](bug-knex-socket-dies-while-idle-behind-nginx.md)
- [One large answer ended the Node.js process](bug-large-answer-ends-node.md)
- [The only writer was refused for good by its triggers](bug-lone-copy-is-refused-for-good-by-its-triggers.md)
- [Missing effects stop a lone copy (open)](bug-missing-effects-stop-a-lone-copy.md)
- [Behind nginx, a cut result passed for a whole one](bug-nginx-passes-a-cut-result-as-whole.md)
- [A copy from 0.3.0 made a trigger's deletion twice](bug-old-copy-deletes-twice.md)
- [Under older Kysely, the tail of a failed transaction committed alone](bug-old-kysely-commits-a-failed-transactions-tail.md)
- [One blocked tenant stopped `follow --once` for all](bug-one-blocked-tenant-stops-follow.md)
- [Tidewell refused to import its own export, for Django's hashes](bug-own-export-is-refused-for-djangos-hashes.md)
- [A probe hung Python behind nginx](bug-probe-hangs-python-behind-nginx.md)
- [A pull put a dropped column's value in a new one](bug-pull-fills-a-new-column-from-a-dropped-one.md)
- [A push dropped a change to a row that a trigger had inserted](bug-push-drops-a-change-to-a-triggers-row.md)
- [A push lacked some of its triggers' effects](bug-push-lacks-effects-of-triggers.md)
- [A push loses a write to a child that followed its parent](bug-push-loses-a-write-to-a-child-that-followed.md)
- [A push overwrote a total of today](bug-push-overwrites-a-total-of-today.md)
- [A push stored a stale value where its trigger gives a time](bug-push-stores-a-stale-value-for-a-time.md)
- [A push stored a time that only its copy's trigger had set](bug-push-stores-a-time-that-only-its-copy-set.md)
- [A push took a text with a date in it for a time](bug-push-takes-a-dated-text-for-a-time.md)
- [A pushed `REPLACE` fired a deletion's trigger](bug-pushed-replace-fires-a-deletions-trigger.md)
- [A pushed upsert fired a trigger for values that it never tried](bug-pushed-upsert-fires-a-trigger-for-untried-values.md)
- [Pushes left other rows than an ordinary client](bug-pushes-leave-wrong-rows.md)
- [The Python driver's modes differed from those of `sqlite3`](bug-python-begins-where-sqlite3-does-not.md)
- [Python's second commit() succeeded with nothing stored](bug-python-commit-again-reports-success-for-nothing.md)
- [Python committed half a transaction after a failed COMMIT](bug-python-commits-half-after-a-failed-commit.md)
- [Python's `connection.executescript` hid that its savepoint was refused](bug-python-connection-script-loses-its-savepoint.md)
- [The Python driver took one request's block for another's](bug-python-counts-its-blocks.md)
- [A Python program that followed changes under asyncio never exited](bug-python-follower-holds-up-the-exit.md)
- [The Python driver let SQLite ignore `PRAGMA foreign_keys`](bug-python-ignores-a-pragma.md)
- [The Python driver refused a block that was inside its own request's](bug-python-refuses-a-block-inside-its-own.md)
- [The Python driver ran a refused script again over its own temporary rows](bug-python-repeats-a-script-over-temporary-rows.md)
- [Python's `retry_transaction` let conflicts through](bug-python-retry-gives-up.md)
- [Python's script was refused after part of it had committed](bug-python-script-is-refused-after-part-committed.md)
- [Python's script was unwatched on a new connection](bug-python-script-is-unwatched-on-a-new-connection.md)
- [Python's script lost its savepoint](bug-python-script-loses-its-savepoint.md)
- [The Python driver skipped the adapters of plain types](bug-python-skips-adapters.md)
- [Python's next write committed alone after a rollback in a cursor](bug-python-write-commits-alone-after-a-rollback-in-a-cursor.md)
- [Python's write deadlocked with its own cursor](bug-python-write-deadlocks-with-its-own-cursor.md)
- [A query failed if its kept connection had just been closed](bug-query-fails-on-a-kept-connection.md)
- [A replayed Save deleted its row's children](bug-replayed-save-deletes-children.md)
- [A replayed upsert erased a new column](bug-replayed-upsert-erases-a-new-column.md)
- [A replica read another value in an added column](bug-replica-reads-another-value-in-an-added-column.md)
- [A reset barred only some copies](bug-reset-bars-only-some-copies.md)
- [A reset can bar only some copies (open in part)](bug-reset-hides-unbarred-copies.md)
- [One task's time-out aborted another's transaction](bug-rust-time-out-aborts-another-transaction.md)
- [A time-out in an upload aborted another task's transaction](bug-rust-time-out-in-an-upload-aborts-another-transaction.md)
- [The same change was refused for the form of its time (open in part)](bug-same-change-is-refused-for-the-form-of-its-time.md)
- [The same change on two devices stopped a copy for good](bug-same-change-on-two-devices-stops-a-copy-for-good.md)
- [A Save stored the values of a skipped insert](bug-save-brings-back-a-skipped-insert.md)
- [A screen kept deleted rows of a table without a key](bug-screen-keeps-deleted-rows-without-a-key.md)
- [A shape of a wide table never loaded](bug-screen-of-a-wide-table-never-loads.md)
- [A screen loaded again every second under fresh tokens](bug-screen-reloads-under-fresh-tokens.md)
- [TanStack DB reported a saved write as failed](bug-screen-reports-a-saved-write-as-failed.md)
- [A screen showed half a transaction](bug-screen-shows-half-a-transaction.md)
- [A screen stopped for good at a row that was gone](bug-screen-stops-at-a-past-row.md)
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
- [A seventh shape froze a page for 20 s](bug-seventh-shape-freezes-a-page.md)
- [A shape of an imported database had other rows than its query](bug-shape-has-the-wrong-digits.md)
- [A savepoint's first write committed alone](bug-sqlalchemy-savepoint-commits-its-first-write-alone.md)
- [Waiting imports stopped a connection of HTTP/2 for 20 s](bug-waiting-imports-stop-a-connection.md)
