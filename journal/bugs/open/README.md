# Bugs that were left open, in whole or in part

Each file says how far its bug was mended at the time. [Known issues](../../../README.md#known-issues) is the current list.

- [An audit waits without limit, and holds up the suspend](bug-audit-holds-up-a-suspend.md)
- [One team's cold queries slow other teams' wakes (open)](bug-cold-queries-slow-other-teams-wakes.md)
- [A writer commits above a hole](bug-commits-above-a-hole.md)
- [Copies of a live cluster's disks use its bucket (open)](bug-copied-disks-use-the-clusters-bucket.md)
- [The copying of footholds can keep itself slow](bug-copier-keeps-itself-strained.md)
- [A copy's cascade deletes a child that had moved (open)](bug-copys-cascade-deletes-a-moved-child.md)
- [A crowd of readers fails on a small compute](bug-crowd-of-readers-fails-on-a-small-compute.md)
- [Departed `BEGIN`s passed the lock from one to the next behind HAProxy (open in part)](bug-departed-begins-pass-the-lock-on.md)
- [Django erased blobs and dropped saves over HTTP (open in part)](bug-django-erases-blobs-over-http.md)
- [Wrong values that arise inside the drivers (open)](bug-drivers-give-wrong-values.md)
- [A dump shows the deleted words of a full-text index (open)](bug-dump-shows-deleted-words.md)
- [An encryption key is ignored on a WebSocket (open)](bug-encryption-key-is-ignored-on-a-socket.md)
- [A copy's first push needed the catalog and the store](bug-first-push-needs-the-catalog.md)
- [One call of a function takes a guess past its CPU](bug-guess-outlasts-its-cpu.md)
- [An import over HTTP left a WAL's commits behind (open in part)](bug-import-call-leaves-a-wal-behind.md)
- [A JavaScript batch or transaction ignores `PRAGMA foreign_keys` (open)](bug-javascript-batch-ignores-a-pragma.md)
- [A JavaScript copy's update shifts a generated column (open)](bug-javascript-push-shifts-a-generated-column.md)
- [A replica that was killed as it saved a pull failed every later one](bug-killed-replica-fails-every-pull.md)
- [Knex failed for good after a large pipeline](bug-knex-dies-after-a-large-pipeline.md)
- [A late replica erased another's local write](bug-late-replica-erases-anothers-local-write.md)
- [A `--rebuild-without` that is left in acts again on an old copy of the bucket](bug-left-in-name-acts-again-on-an-old-bucket.md)
- [libSQL's embedded replica damages its own file (open)](bug-libsqls-replica-damages-its-own-file.md)
- [Lone settings ended with their stream (open in part)](bug-lone-settings-end-with-their-stream.md)
- [Over 256 cancelled requests end a connection of HTTP/2 (open)](bug-many-cancelled-requests-end-a-connection.md)
- [A move for balance strands a database](bug-move-strands-a-database.md)
- [A `libsql-experimental` replica fails after a restart at a generation's start (open)](bug-older-replica-fails-after-a-restart-at-a-start.md)
- [An overload failed a replica's committed write](bug-overload-fails-a-replicas-committed-write.md)
- [The JavaScript package misses a task that throws after its block (open)](bug-package-misses-a-task-that-throws.md)
- [A page server passes its budget while writers catch up](bug-page-server-passes-its-budget-while-writers-catch-up.md)
- [A playbook keeps a small negative number](bug-playbook-keeps-a-negative-number.md)
- [A poller missed rows below a deleted gap (open in part)](bug-poller-misses-rows-below-a-deleted-gap.md)
- [A pull never ended beside a busy writer](bug-pull-never-ends-beside-a-writer.md)
- [A push beside a slow pull ran twice](bug-push-beside-a-pull-runs-twice.md)
- [A push leaves out a write that looks like its copy's lag (open)](bug-push-leaves-out-a-write-that-looks-stale.md)
- [A push reached a later database of the name](bug-push-reaches-a-later-namesake.md)
- [A push reached a namesake after an import or a rename](bug-push-reaches-a-renamed-namesake.md)
- [Python changed a comparison with `NOT` (open in part)](bug-python-changes-a-comparison-with-not.md)
- [Python's `execute` dropped all but its first statement](bug-python-drops-all-but-the-first-statement.md)
- [Python's first write can commit alone, and its PRAGMAs don't hold (open)](bug-python-first-write-commits-alone.md)
- [Python gives another statement's count and rowid (open)](bug-python-gives-another-statements-count.md)
- [Python's retry joined a transaction that a proxy had cut](bug-python-retry-joins-a-transaction-that-a-proxy-cut.md)
- [Python's script skips a syntax error in silence (open)](bug-python-script-skips-a-syntax-error.md)
- [`turso-serverless` loses its writes under `autocommit` (open)](bug-python-serverless-ignores-autocommit.md)
- [Python swapped the numbers of a `LIMIT` (open in part)](bug-python-swaps-limit-and-offset.md)
- [Python's transaction is aborted behind HAProxy (open by default)](bug-python-transaction-is-aborted-behind-haproxy.md)
- [The rows that a search ranks are not counted](bug-ranked-rows-are-not-counted.md)
- [A rebuild couldn't name the deletions, renames and branches that it undid](bug-rebuild-cannot-name-what-it-undoes.md)
- [A rebuild lost the record of a token, an export and a restore](bug-rebuild-loses-the-record-of-a-restore.md)
- [JavaScript's replica couldn't write with named arguments](bug-replica-cannot-write-with-named-arguments.md)
- [A replica lost writes beside a reader](bug-replica-loses-writes-beside-a-reader.md)
- [A restart beside a new death stops wakes](bug-restart-beside-a-new-death-stops-wakes.md)
- [A restart of the catalog during a take-over set off a rebuild](bug-restart-during-a-take-over-sets-off-a-rebuild.md)
- [Two members that restart together beside a dead one stop wakes](bug-restart-of-two-members-beside-a-dead-one-stops-wakes.md)
- [A restore takes a damaged block that it shares (open in part)](bug-restore-takes-a-damaged-block-that-it-shares.md)
- [A deletion that was being retried hit a restored bucket](bug-retried-deletion-hits-a-restored-bucket.md)
- [Children that were put back after a rebuild were doubled](bug-saved-children-are-doubled.md)
- [A thread's second connection stalls behind its own claims (open)](bug-second-connection-of-a-thread-stalls.md)
- [A second connection to a replica failed for ever](bug-second-connection-to-a-replica-fails-for-ever.md)
- [A serverless connection can't write after its first rollback (open)](bug-serverless-cannot-write-after-its-first-rollback.md)
- [The serverless driver cascades in a migration, and writes past a transaction's end (open)](bug-serverless-compat-cascades-and-writes-alone.md)
- [A serverless connection forgets its last rowid (open in part)](bug-serverless-forgets-its-rowid.md)
- [The serverless drivers forgot their PRAGMAs and temporary tables (open in part)](bug-serverless-forgets-its-settings.md)
- [A write that waits for cold pages starves the other writers](bug-slow-lock-holder-starves-other-writers.md)
- [SQLAlchemy's pool keeps an aborted stream (open)](bug-sqlalchemy-pool-keeps-an-aborted-stream.md)
- [Python's threads abort each other (open)](bug-sqlalchemy-threads-abort-each-other.md)
- [SQLAlchemy's replica stopped after a few writes](bug-sqlalchemys-replica-stops-after-a-few-writes.md)
- [A stopping gateway fails a few writes on WebSockets (open)](bug-stopping-gateway-fails-socket-writes.md)
- [After a power cut, a take-over waits for a log node that doesn't return](bug-take-over-waits-for-a-dead-log-node.md)
- [Writes that had timed out kept the lock behind HAProxy (open in part)](bug-timed-out-writes-keep-the-lock-behind-haproxy.md)
- [Two log disks that go back lose commits with no report](bug-two-old-log-disks-lose-commits.md)
- [Two retyped columns can't get their types back (open)](bug-two-retyped-columns-cannot-get-their-types-back.md)
- [Two workers corrupted their replica](bug-two-workers-corrupt-their-replica.md)
- [A table that is no copy stops Alembic's rebuild (open in part)](bug-unrelated-table-stops-alembics-rebuild.md)
- [A rolling upgrade failed a push](bug-upgrade-fails-a-push.md)
- [An upsert of a parent is refused after a pull (open)](bug-upsert-of-a-parent-is-refused-after-a-pull.md)
- [A commit's witness shares a disk with one of its log nodes](bug-witness-shares-a-log-nodes-disk.md)
- [Writers starve with too little CPU (open)](bug-writers-starve-with-too-little-cpu.md)
