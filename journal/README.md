# Journal

One file for each design decision: the problem, the options tried with their numbers, the wrong guesses, and the choice.
Today's figures are in [docs/performance.md](../docs/performance.md); those here are of their day.

## Wakes

- [Laying pages out in tree order](tree-order.md)
- [Signposts: a row through an index in two rounds](signposts.md)
- [The scout and read-ahead](scout.md)
- [What each predictor gains, and long statements](predictors.md)
- [A cold join](joins.md)
- [Placing wakes, and refusing them](hot-spots.md)
- [Where a commit waits during a storm](commits-beside-wakes.md)
- [One scheduler for the store's reads](read-scheduler.md)
- [One store client](store-client.md)
- [Admitting wakes in one place](admission.md)
- [Wakes share their messages](batched-wakes.md)
- [How large a head and a group should be](head-and-group-sizes.md)
- [Overflow chains in the layout](overflow-chains.md)
- [What limits wakes a second](wake-rate.md)
- [What a wake costs](wake-cost.md)
- [Hot sets: a first page in one to three rounds](hot-sets.md)
- [The disk tier: keep the bytes, and predict less](disk-tier.md)
- [Homes and residents: which databases a page server copies to its disk](homes.md)
- [Residents by levels, and what limits a cold session](resident-levels.md)
- [Why residents still waited](first-pages-of-residents.md)
- [Following keys ahead](following-keys.md)
- [What the slowest cold sessions wait for](cold-sessions.md)
- [Databases share parsed schemas](shared-connections.md)
- [What a session costs](session-cost.md)
- [Few peers for each node, however large the fleet](few-peers.md)

## Teams

- [Browsing, downloads and sorting in the console](console-browsing-and-sorting.md)
- [Names within a team](team-names.md)
- [Tokens that are revoked singly, and the Platform API](keyring.md)
- [One migration for every tenant](migrations.md)
- [Resetting a branch](resets.md)
- [Pacing a team's management calls](pace-of-calls.md)
- [Undelete and the audit log](undelete.md)
- [What the audit log keeps](audit-queues.md)
- [Revoking a team, and sharing its quota](leases-and-reservations.md)
- [One id for teams, and one type for their shares](team-shares.md)
- [Sharing a gateway's connections out](connection-shares.md)
- [What one request can make a node hold](what-one-request-can-hold.md)
- [Seeing why a database is slow, and teams' turns](slow-databases.md)

## Commits

- [The commit path: wake-ups, not work](commit-path.md)
- [One database's writers, back to back](lines.md)
- [The work around a commit, every interface, and a budget](request-cost.md)
- [A thread for a busy line](busy-lines.md)
- [Writers in line while the store is down](writers-in-an-outage.md)
- [A crowd of readers](crowds.md)
- [A commit's CPU is the cold memory that it touches](cold-memory.md)
- [When to poll instead of sleeping](polling.md)
- [Transactions that take the lock late](concurrent-transactions.md)
- [Why transactions don't overlap by default](overlap-by-default.md)
- [Hot writers: differences between pages, and checkpoints by cost](hot-writers.md)
- [Ten hot writers on one page server, and where their CPU still goes](ten-hot-writers.md)
- [The blobs' slow commits, and the copies on a message's way](copies-on-the-way.md)
- [SQLite on fibers](fibers.md)
- [One small transport, not gRPC](transport.md)
- [Where a writer's time goes when the cluster is short of CPU](starvation.md)
- [How a log node writes its files](log-files.md)
- [Who slows when the log fills](log-admission.md)
- [Knowing that a log disk is old](disk-stamps.md)
- [A position names one state: rewinds, holes and accepted losses](rewinds.md)
- [Where a roll-over closes the old segment](roll-over.md)
- [Splitting index pages in two](index-splits.md)

## Pages and history

- [Checkpoints, history and deletion](checkpoints-and-history.md)
- [Loading through SQL, with indexes in place](loading.md)
- [One probe for a failing store](store-outage.md)
- [Reads queue for a store that throttles, and give up on one that is down](throttled-store.md)
- [The compute's page cache: one image for each page, in a map for each database](compute-page-cache.md)
- [An uncommitted position names nothing](uncommitted-positions-name-nothing.md)
- [How far behind a replica may be](replica-leases.md)
- [Taking store requests out of a branch](branch-latency.md)
- [What a branch holds of its ancestors](branch-loans.md)
- [Hundreds of branches a second](cheap-branches.md)
- [Pieces of the backup that overlap](overlapping-backup.md)

## Clients

- [Local copies: a position in two numbers](local-copies.md)
- [A stream lives in its baton](batons.md)
- [The gateway forwards bytes, and translates everything else into them](gateway-forwarding.md)
- [A transaction ends at any sign of a lost request](lost-requests.md)
- [Half transactions: refuse instead of guessing](half-transactions.md)
- [A held request, and a name that is used again](reused-names.md)
- [Holding and resending requests at the gateway](gateway-retries.md)

## SQL, imports and vectors

- [An allow-list for SQL, and fuzzing the engine](sql-sandbox.md)
- [A patched SQLite](patched-sqlite.md)
- [The functions that Turso preloads](added-functions.md)
- [A stream's data_version](data-version.md)
- [What ALTER COLUMN has to read and write](alter-column.md)
- [Dropping a table in the middle of a rebuild](table-rebuilds.md)
- [The digits of a real's text](digits-of-reals.md)
- [Requests for protection](requests-for-protection.md)
- [Verifying an uploaded file without SQLite](verifying-imports.md)
- [What dumps and lone files leave out](what-dumps-and-lone-files-leave-out.md)
- [Vector search](vector-search.md)
- [Vector clusters, and the slowest cold searches](vector-clusters.md)
- [A vector index that grows from empty](vector-scan.md)

## The catalog

- [A row that can gain fields](tagged-row-fields.md)
- [Commands that are safe at any time](catalog-commands.md)
- [The catalog's state: recent changes in memory, over redb](catalog-storage.md)
- [Elections that are quick after a kill and still end on slow disks](catalog-elections.md)
- [What a dead tenth of the fleet sets off](mass-failure.md)
- [The leader is short of packets](leader-packets.md)
- [Hourly usage moves to the store](usage-in-the-store.md)
- [Backing up and rebuilding the catalog](catalog-backup.md)
- [One kind of note on log nodes](one-kind-of-note.md)
- [A backup and a rebuild for ten million databases](large-rebuilds.md)
- [Ten million databases in one Raft group](ten-million.md)
- [A rebuild fails closed](rebuild-fails-closed.md)
- [Restarting one member while another is away](absent-members.md)
- [Knowing that the catalog is behind](catalog-behind.md)
- [Fencing what a restarted catalog has forgotten](catalog-fence.md)
- [Going on without nodes after a power cut](going-on-without-nodes.md)
- [Tying nodes to their cluster and its store](cluster-identity.md)
- [One clock for the cluster](cluster-clock.md)
- [Is an idle database's memory a cache or a leak?](idle-memory.md)

## Running a cluster

- [Health by links, and a leader that the fleet doesn't load](link-health.md)
- [Going round a fault without a verdict](detours.md)
- [Databases that crash computes](crashes.md)
- [Moving load without being asked](balance.md)
- [Keys to the store from a provider](store-keys.md)
- [Probes, orderly stops and rotated secrets](supervisors.md)
- [The cluster's version](cluster-version.md)
- [Rolling between two commits](upgrades.md)
- [Defaults where a note stood in for a fix](safe-defaults.md)

## Checking and measuring

- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [The baseline: e808f55](baseline.md)
- [Earlier figures](earlier-figures.md)
- [The figures of 834c3bd](final-figures.md)
- [What the simulators run, and what they found](simulator.md)
- [The fault run, and what it found](fault-run.md)
- [What the differential test found](differential-test.md)
- [A load generator that can be believed](load-generator.md)
- [The stand-in store: an index of shared blobs, served by `sendfile`](stand-in-store.md)
- [Stricter checks](stricter-checks.md)
- [Tests that waited, or died, for no known reason](waiting-tests.md)
- [Can one database make a page server panic?](panics-in-checkpoints.md)

## Runs on many machines

- [Runs on many machines](many-machines.md)
- [Hot writers on many machines](hot-writers-on-many-machines.md)
- [The whole, at full size](full-size.md)

## The shape of the code

- [The compute in layers](compute-layers.md)
- [Repeated code, dead code, and switches that are off](repeats-and-switches.md)

## Rules that replaced special cases

- [Every route and function, on large inputs](large-inputs.md)
- [Three waits after a power cut that stay](needed-waits.md)
- [Promises that changed, and pages that disagreed](promises-that-changed.md)
- [Stops: a frame never changes](stops.md)
- [A third witness for every answer](third-witness.md)
- [Failures that nobody had explained](unexplained-failures.md)
- [Changed tests, checked independently](checked-tests.md)
- [Checks of the whole system for 0.3.0](checks-of-0.3.0.md)
- [Every commit in two zones](commits-in-two-zones.md)
- [A commit builds only on confirmed objects](confirmed-objects.md)
- [A push is a list of changes, and a mark never goes back](pushes.md)
- [Settling a segment before the catalog ends it](settling-segments.md)

## Bugs

Each bug has a file `bug-NAME.md`: who found it, how it showed, its cause, its fix, what that cost, and its test. [What the fixes cost](cost-of-the-fixes.md) has their sum.
[Programs that no server can tell apart](twin-programs.md) has the evidence for the clients' bugs, and [Half transactions](half-transactions.md) the rule and the packages that ended them.

### Open, in whole or in part

- [An audit waits without limit, and holds up the suspend](bug-audit-holds-up-a-suspend.md)
- [A restarted catalog forgets that a log node has come back (open)](bug-catalog-forgets-a-log-nodes-return.md)
- [One team's cold queries slow other teams' wakes (open)](bug-cold-queries-slow-other-teams-wakes.md)
- [A writer commits above a hole](bug-commits-above-a-hole.md)
- [Copies of a live cluster's disks use its bucket (open)](bug-copied-disks-use-the-clusters-bucket.md)
- [A copy of a past position takes damage that an export has found (open)](bug-copy-takes-damage-that-an-export-has-found.md)
- [A copy's cascade deletes a child that had moved (open)](bug-copys-cascade-deletes-a-moved-child.md)
- [Departed `BEGIN`s passed the lock from one to the next behind HAProxy (open in part)](bug-departed-begins-pass-the-lock-on.md)
- [A direct write beside a stamped change stopped a copy (open in part)](bug-direct-write-beside-a-stamped-change-stops-a-copy.md)
- [Django erased blobs and dropped saves over HTTP (open in part)](bug-django-erases-blobs-over-http.md)
- [Drained log nodes take a creation along (open)](bug-drained-log-nodes-take-a-creation-along.md)
- [Wrong values that arise inside the drivers (open)](bug-drivers-give-wrong-values.md)
- [A dump shows the deleted words of a full-text index (open)](bug-dump-shows-deleted-words.md)
- [An encryption key is ignored on a WebSocket (open)](bug-encryption-key-is-ignored-on-a-socket.md)
- [Exports of a large schema filled a gateway (open in part)](bug-exports-of-a-large-schema-fill-a-gateway.md)
- [A copy's first push needed the catalog and the store](bug-first-push-needs-the-catalog.md)
- [Hung uploads excused each other](bug-hung-uploads-excuse-each-other.md)
- [An import over HTTP left a WAL's commits behind (open in part)](bug-import-call-leaves-a-wal-behind.md)
- [A replica that was killed as it saved a pull failed every later one](bug-killed-replica-fails-every-pull.md)
- [Knex failed for good after a large pipeline](bug-knex-dies-after-a-large-pipeline.md)
- [A large update takes a page server past a small budget (open)](bug-large-update-passes-a-page-servers-budget.md)
- [A late replica erased another's local write](bug-late-replica-erases-anothers-local-write.md)
- [The only writer was refused for good by its triggers (open in part)](bug-lone-copy-is-refused-for-good-by-its-triggers.md)
- [Lone settings ended with their stream (open in part)](bug-lone-settings-end-with-their-stream.md)
- [Missing effects stop a lone copy (open)](bug-missing-effects-stop-a-lone-copy.md)
- [A move for balance strands a database](bug-move-strands-a-database.md)
- [A `libsql-experimental` replica fails after a restart at a generation's start (open)](bug-older-replica-fails-after-a-restart-at-a-start.md)
- [An overload failed a replica's committed write](bug-overload-fails-a-replicas-committed-write.md)
- [The JavaScript package misses a task that throws unawaited (open)](bug-package-misses-a-task-that-throws.md)
- [A pull never ended beside a busy writer](bug-pull-never-ends-beside-a-writer.md)
- [A push beside a slow pull ran twice](bug-push-beside-a-pull-runs-twice.md)
- [A push dropped a change to a row that a trigger had inserted (open in part)](bug-push-drops-a-change-to-a-triggers-row.md)
- [A push lacked some of its triggers' effects](bug-push-lacks-effects-of-triggers.md)
- [A push loses a write to a child that followed its parent](bug-push-loses-a-write-to-a-child-that-followed.md)
- [A push overwrote a total of today](bug-push-overwrites-a-total-of-today.md)
- [A push reached a later database of the name](bug-push-reaches-a-later-namesake.md)
- [A push reached a namesake after an import or a rename](bug-push-reaches-a-renamed-namesake.md)
- [A push stored a stale value where its trigger gives a time](bug-push-stores-a-stale-value-for-a-time.md)
- [A push stored a time that only its copy's trigger had set](bug-push-stores-a-time-that-only-its-copy-set.md)
- [A push took a text with a date in it for a time](bug-push-takes-a-dated-text-for-a-time.md)
- [A pushed upsert fired a trigger for values that it never tried](bug-pushed-upsert-fires-a-trigger-for-untried-values.md)
- [Python changed a comparison with `NOT` (open in part)](bug-python-changes-a-comparison-with-not.md)
- [Python's `execute` dropped all but its first statement](bug-python-drops-all-but-the-first-statement.md)
- [Python's first write can commit alone, and its PRAGMAs don't hold (open)](bug-python-first-write-commits-alone.md)
- [Python gives another statement's count and rowid (open)](bug-python-gives-another-statements-count.md)
- [Python's retry joined a transaction that a proxy had cut](bug-python-retry-joins-a-transaction-that-a-proxy-cut.md)
- [Python's script skips a syntax error in silence (open)](bug-python-script-skips-a-syntax-error.md)
- [`turso-serverless` loses its writes under `autocommit` (open)](bug-python-serverless-ignores-autocommit.md)
- [Python swapped the numbers of a `LIMIT` (open in part)](bug-python-swaps-limit-and-offset.md)
- [Python's transaction is aborted behind HAProxy (open by default)](bug-python-transaction-is-aborted-behind-haproxy.md)
- [A rebuild couldn't name the deletions, renames and branches that it undid](bug-rebuild-cannot-name-what-it-undoes.md)
- [A rebuild lost the record of a token, an export and a restore](bug-rebuild-loses-the-record-of-a-restore.md)
- [JavaScript's replica couldn't write with named arguments](bug-replica-cannot-write-with-named-arguments.md)
- [A replica lost writes beside a reader](bug-replica-loses-writes-beside-a-reader.md)
- [A replica read another value in an added column (open in part)](bug-replica-reads-another-value-in-an-added-column.md)
- [A reset barred only some copies](bug-reset-bars-only-some-copies.md)
- [A reset can bar only some copies (open in part)](bug-reset-hides-unbarred-copies.md)
- [A restart beside a new death stops wakes](bug-restart-beside-a-new-death-stops-wakes.md)
- [A restart of the catalog during a take-over set off a rebuild](bug-restart-during-a-take-over-sets-off-a-rebuild.md)
- [Two members that restart together beside a dead one stop wakes](bug-restart-of-two-members-beside-a-dead-one-stops-wakes.md)
- [A restore takes a damaged block that it shares (open in part)](bug-restore-takes-a-damaged-block-that-it-shares.md)
- [A deletion that was being retried hit a restored bucket](bug-retried-deletion-hits-a-restored-bucket.md)
- [The same change was refused for the form of its time (open in part)](bug-same-change-is-refused-for-the-form-of-its-time.md)
- [The same change on two devices stopped a copy for good](bug-same-change-on-two-devices-stops-a-copy-for-good.md)
- [Children that were put back after a rebuild were doubled](bug-saved-children-are-doubled.md)
- [A second connection to a replica failed for ever](bug-second-connection-to-a-replica-fails-for-ever.md)
- [A second push drops an edit of a trigger's row (open)](bug-second-push-drops-an-edit-of-a-triggers-row.md)
- [A serverless connection can't write after its first rollback (open)](bug-serverless-cannot-write-after-its-first-rollback.md)
- [The serverless driver cascades in a migration, and writes past a transaction's end (open)](bug-serverless-compat-cascades-and-writes-alone.md)
- [A serverless connection forgets its last rowid (open in part)](bug-serverless-forgets-its-rowid.md)
- [The serverless drivers forgot their PRAGMAs and temporary tables (open in part)](bug-serverless-forgets-its-settings.md)
- [A write that waits for cold pages starves the other writers](bug-slow-lock-holder-starves-other-writers.md)
- [A very small page server can't serve a wake while uploads fail (open)](bug-small-page-server-cannot-replay-without-uploads.md)
- [SQLAlchemy's pool keeps an aborted stream (open)](bug-sqlalchemy-pool-keeps-an-aborted-stream.md)
- [Python's threads abort each other (open)](bug-sqlalchemy-threads-abort-each-other.md)
- [SQLAlchemy's replica stopped after a few writes](bug-sqlalchemys-replica-stops-after-a-few-writes.md)
- [A stopping gateway fails a few writes on WebSockets (open)](bug-stopping-gateway-fails-socket-writes.md)
- [After a power cut, a take-over waits for a log node that doesn't return](bug-take-over-waits-for-a-dead-log-node.md)
- [A new third zone binds no awake database (fixed, unless its compute can't hear of it)](bug-third-zone-binds-no-awake-database.md)
- [Writes that had timed out kept the lock behind HAProxy (open in part)](bug-timed-out-writes-keep-the-lock-behind-haproxy.md)
- [Two log disks that go back lose commits with no report](bug-two-old-log-disks-lose-commits.md)
- [Two retyped columns can't get their types back (open)](bug-two-retyped-columns-cannot-get-their-types-back.md)
- [Two workers corrupted their replica](bug-two-workers-corrupt-their-replica.md)
- [A table that is no copy stops Alembic's rebuild (open in part)](bug-unrelated-table-stops-alembics-rebuild.md)
- [A rolling upgrade failed a push](bug-upgrade-fails-a-push.md)
- [An upsert of a parent is refused after a pull (open)](bug-upsert-of-a-parent-is-refused-after-a-pull.md)
- [A commit's witness shares a disk with one of its log nodes](bug-witness-shares-a-log-nodes-disk.md)
- [One commit after a failed checkpoint kept a restore from getting past the damage](bug-write-after-damage-wedges-a-restore.md)
- [Writers starve with too little CPU (open)](bug-writers-starve-with-too-little-cpu.md)

### Fixed

#### The log and take-overs

- [A run of records on a slow link kept its writer rolling over](bug-a-run-of-records-outlasts-its-writers-patience.md)
- [Slow and busy log nodes kept their writers rolling over](bug-busy-log-nodes-keep-writers-rolling-over.md)
- [Bytes that end in their own checksum passed for one another](bug-bytes-with-their-own-checksum-pass-for-others.md)
- [A flipped bit in a compute's spill file was committed](bug-compute-scratch-damage-is-committed.md)
- [A take-over's dropped segments filled the log](bug-dropped-segments-fill-the-log.md)
- [A gateway's own `close` woke an evicted database](bug-evicted-database-needs-its-log-disks.md)
- [A page server or a replica mixes lost commits with later ones](bug-followers-mix-two-histories.md)
- [Damage that a log node had found was never repaired](bug-found-log-damage-is-not-repaired.md)
- [A large commit was sent many times](bug-large-commit-is-sent-many-times.md)
- [A writer commits on top of commits that two old log disks have lost](bug-live-writer-commits-over-a-hole.md)
- [A take-over never ended if its first record was slow to arrive](bug-log-node-forgets-a-slow-take-over.md)
- [A lower disk limit stranded a database](bug-lower-log-limit-strands-a-database.md)
- [A log node that missed a segment's close stayed healthy](bug-member-that-misses-a-close-stays-healthy.md)
- [One stalled log disk had commits refused](bug-one-stalled-log-disk-refuses-commits.md)
- [A writer's patience outlasted the slow spell that raised it](bug-patience-outlasts-a-slow-spell.md)
- [A receipt was never asked for after a restart](bug-receipt-is-never-asked-for-after-a-restart.md)
- [An orderly stop silenced a receipt](bug-receipt-is-silenced-by-an-orderly-stop.md)
- [The repair of large records never ended](bug-repair-of-large-records-never-ends.md)
- [A replaced compute began a stale transaction](bug-replaced-compute-begins-a-stale-transaction.md)
- [A replaced compute served a concurrent transaction's first read](bug-replaced-compute-serves-a-concurrent-first-read.md)
- [A log node that had just restarted took minutes to drain](bug-restarted-log-node-drains-slowly.md)
- [Retiring a log node hid its missing copies](bug-retired-log-node-hides-missing-copies.md)
- [A retired node that came back was listed as healthy](bug-retired-log-node-is-listed-as-healthy.md)
- [A running log node could be retired without `--force`](bug-running-log-node-is-retired-without-force.md)
- [Nothing committed while every sync took 1.5 s](bug-slow-log-disks-never-commit.md)
- [A take-over that had been superseded opened segments for ever](bug-superseded-take-over-never-ends.md)
- [On slow disks, a writer's tail outgrew a small log](bug-tail-outgrows-a-small-log.md)
- [A take-over dropped a damaged commit without a word](bug-take-over-drops-a-damaged-commit-silently.md)
- [A take-over missed a last frame whose salt was damaged](bug-take-over-misses-a-last-frames-lost-marker.md)
- [The take-over of a large commit never ended](bug-take-over-of-a-large-commit-never-ends.md)
- [A take-over that lacked its head never ended](bug-take-over-without-a-head-never-ends.md)
- [Two damaged frame headers lost a commit with no report](bug-two-damaged-headers-lose-a-commit-unreported.md)
- [Two full log disks stopped their databases](bug-two-full-log-disks-stop-their-databases.md)

#### Pages, uploads and the store

- [A proxy's 404 was taken for damage](bug-a-proxys-404-is-taken-for-damage.md)
- [A branch whose gateway died held all of its parent](bug-branch-of-a-dead-gateway-holds-all-of-its-parent.md)
- [Branches made at once passed a page server's budget](bug-branches-pass-the-page-servers-budget.md)
- [A damaged ledger and a branch kept an idle database busy](bug-carried-ledger-keeps-an-idle-database-busy.md)
- [Commits that compress well filled a page server's memory](bug-compressible-commits-fill-a-page-server.md)
- [A cut upload emptied an object on SeaweedFS](bug-cut-put-empties-an-object-on-seaweedfs.md)
- [A damaged block filled the store](bug-damaged-block-fills-the-store.md)
- [A damaged ledger in a head stopped that database's uploads](bug-damaged-ledger-stops-its-uploads.md)
- [Uploads that kept failing passed for progress](bug-failing-uploads-pass-for-progress.md)
- [A database that an old copy of the bucket lacks still takes commits](bug-headless-database-takes-commits.md)
- [A database without its head waited for log disks that were given up](bug-headless-database-waits-for-given-up-log-nodes.md)
- [A hung cache disk stopped reads](bug-hung-cache-disk-stops-reads.md)
- [A hung large upload outlasted its 20 s beside other transfers](bug-hung-large-upload-outlasts-its-limit.md)
- [Uploads that hung raised no alert](bug-hung-uploads-raise-no-alert.md)
- [Another large transaction's manifest passed for the right one](bug-large-manifest-of-another-transaction-is-taken.md)
- [A leader that was cut from the store kept leading](bug-leader-cut-from-the-store-keeps-leading.md)
- [A lone late read stayed on a slow page server](bug-lone-late-read-stays-on-its-page-server.md)
- [A missing volume stopped uploads when its history expired](bug-missing-history-stops-uploads-when-it-expires.md)
- [Missing signposts failed every copy](bug-missing-signposts-fail-copies.md)
- [A new cluster refused a store with short listing pages](bug-new-cluster-refuses-a-short-listing-page.md)
- [A node that missed a move uploaded to the old bucket](bug-node-that-misses-a-move-uploads-to-the-old-bucket.md)
- [One bad read kept a large transaction from becoming a record](bug-one-bad-read-ends-an-unpacking.md)
- [One damaged database took all of a page server's memory for records](bug-one-damaged-database-stops-its-neighbours.md)
- [One update crashed every page server that was given its database](bug-one-update-crashes-every-page-server.md)
- [Values that were overwritten with zeros stayed in the store](bug-overwritten-pages-stay-stored.md)
- [A flipped bit in a spool was stored](bug-page-server-scratch-damage-is-stored.md)
- [A proxy's page was taken for a damaged object](bug-proxy-page-is-called-damage.md)
- [A restore to damaged history stopped every later upload](bug-restore-to-damaged-history-stops-uploads.md)
- [A second restore to one position skipped its rehearsal](bug-second-restore-skips-its-rehearsal.md)
- [A restore was refused if its rehearsal took over 25 s](bug-slow-rehearsal-refuses-a-restore.md)
- [A slow store behind deep buffers counted as stalled](bug-slow-store-behind-buffers-counts-as-stalled.md)
- [Behind a slow store, changes of settings kept getting `OUTCOME_UNKNOWN`](bug-slow-store-fails-changes-of-settings.md)
- [On a slow store, wakes left sound page servers](bug-slow-store-moves-lone-reads.md)
- [A slow store never got a large checkpoint](bug-slow-store-never-gets-a-checkpoint.md)
- [A slow store had large commits refused](bug-slow-store-refuses-large-commits.md)
- [A slow store stopped pledges](bug-slow-store-stops-catalog-pledges.md)
- [Slow wakes of large databases passed a page server's budget](bug-slow-wakes-pass-the-page-servers-budget.md)
- [A restore whose reads hung wasn't refused](bug-stuck-restore-is-not-refused.md)
- [A suspend waited for a page server that couldn't read the head](bug-suspend-waits-for-an-unreadable-head.md)
- [Under systemd, nodes never saw new keys for the store](bug-systemd-unit-never-sees-new-store-keys.md)
- [A proxy's 200 passed for a finished upload](bug-unfinished-upload-counts-as-complete.md)
- [Wakes of small heads filled a page server's memory](bug-wakes-of-small-heads-fill-a-page-server.md)

#### Replicas

- [A replica shows commits that a rebuild has lost](bug-replica-outlasts-a-rebuild.md)
- [A replica showed a restore before its busy primary](bug-replica-reads-ahead-of-a-busy-primary.md)
- [A stalled disk kept a primary behind its replica](bug-replica-shows-a-restore-before-the-primary.md)
- [A replica's stream went back after a cursor](bug-replica-stream-goes-back-after-a-cursor.md)
- [A replica's transaction answered below the minimum position](bug-replica-transaction-answers-below-min-position.md)

#### Deletion and erasure

- [A restart kept an erased parent in the store for ever](bug-crash-keeps-an-erased-parent.md)
- [Deleting one database erased another](bug-deletion-erases-another-database.md)
- [A deletion erased a database that had just been given a window](bug-deletion-erases-what-was-just-given-a-window.md)
- [A deletion waited while a take-over lacked its head](bug-deletion-waits-for-an-unreadable-head.md)
- [Failed uploads left their packs in the store](bug-failed-upload-leaves-strays.md)
- [A page server deleted the head that a rebuild went back to](bug-fallback-head-is-deleted.md)
- [After a rebuild, putting a damaged ledger back deleted a branch's packs](bug-mended-ledger-deletes-a-branchs-packs.md)
- [A repeated deletion returned while a replica could still answer](bug-repeated-deletion-returns-before-a-lease-ends.md)
- [A resent `Create` made a gateway delete a database's objects](bug-resent-create-wipes-a-deleted-database.md)
- [An undelete by id named the wrong database](bug-undelete-by-id-reports-another-database.md)

#### The catalog

- [A team's token needed the catalog](bug-awake-database-needs-the-catalog.md)
- [An awake database was unreachable without the catalog](bug-awake-database-unreachable-without-catalog.md)
- [A database on a draining compute needed the catalog](bug-draining-compute-needs-the-catalog.md)
- [A first start that was cut short never started again](bug-first-start-cut-short-never-starts-again.md)
- [The first member of a grown catalog couldn't come back on an empty folder](bug-grown-catalog-refuses-its-first-member.md)
- [A large commit needed the catalog](bug-large-commit-needs-the-catalog.md)
- [The last listed member of the catalog never rejoined on an empty folder](bug-last-listed-member-never-rejoins.md)
- [A database that had been made was called unmade](bug-made-database-is-called-unmade.md)
- [New databases lost their names when one catalog disk was emptied](bug-new-databases-lose-their-names-with-one-disk.md)
- [The alert for no leader stayed silent without a majority](bug-no-leader-alert-stays-silent-without-a-majority.md)
- [One damaged byte in a member's table lost commits](bug-one-damaged-catalog-byte-loses-commits.md)
- [A member that was refused kept its vote](bug-refused-catalog-member-keeps-its-vote.md)
- [A refused creation was said to be in force](bug-refused-creation-is-said-to-be-in-force.md)
- [A setting that was refused took effect](bug-refused-setting-takes-effect.md)
- [Requests missed the members that had joined since a node's start](bug-requests-miss-an-unlisted-leader.md)
- [A gateway that restarted without the catalog reached no database](bug-restarted-gateway-needs-the-catalog.md)
- [A short rollback of the catalog's disks lost a creation](bug-short-catalog-rollback-loses-a-creation.md)
- [A short rollback of the catalog's disks lost commits](bug-short-catalog-rollback-loses-commits.md)
- [Members that had been undrained wouldn't succeed a leader that was cut from the store](bug-undrained-members-refuse-to-succeed-a-cut-off-leader.md)
- [An upgrade with a dead member never ended](bug-upgrade-with-a-dead-member-never-ends.md)

#### Rebuilds and backups of the catalog

- [A cluster that was started on a drill's bucket served the drill's data](bug-cluster-on-a-drills-bucket-is-not-refused.md)
- [A damaged backup brought revoked tokens back](bug-damaged-backup-brings-revoked-tokens-back.md)
- [A damaged piece of the backup erased live databases](bug-damaged-backup-piece-erases-live-databases.md)
- [A damaged piece of the backup undid a deletion](bug-damaged-backup-piece-undoes-a-deletion.md)
- [After a rebuild, a page server's drain never ends](bug-drain-never-ends-after-a-rebuild.md)
- [A drill didn't report a branch that lacked an ancestor's pack](bug-drill-misses-a-branchs-pack.md)
- [A rebuild ignored what lay beyond the backup's gap about a missing head](bug-gap-drops-a-headless-branch.md)
- [A rebuild that found a head missing dropped the commits that only the log had](bug-headless-rebuild-drops-the-log.md)
- [An import that a rebuild overtook got another name](bug-import-during-a-rebuild-gets-another-name.md)
- [A late `Trim` could drop records that a rebuild had found](bug-late-trim-drops-what-a-rebuild-found.md)
- [A later rebuild took a head that had been given up](bug-later-rebuild-takes-a-head-that-was-given-up.md)
- [A log node that missed a rebuild trimmed new commits](bug-log-node-trims-commits-after-a-rebuild.md)
- [A rebuild without the end of the backup brought revoked tokens back](bug-lost-end-of-the-backup-revives-tokens.md)
- [Old catalog disks trusted a stale backup](bug-old-catalog-disks-trust-a-stale-backup.md)
- [A rebuild on an old copy left an erased database unavailable](bug-old-copy-leaves-an-erased-database-unavailable.md)
- [The catalog dropped a whole table for a damaged backup](bug-own-rebuild-drops-a-whole-table-for-a-damaged-backup.md)
- [A paused compute served lost commits after a rebuild](bug-paused-compute-serves-lost-commits-after-a-rebuild.md)
- [After a rebuild without the backup's base, a team was charged for ever for its trash](bug-rebuild-charges-for-the-trash.md)
- [A second rebuild committed a transaction that had been called aborted](bug-rebuild-commits-an-aborted-transaction.md)
- [A rebuild dropped the commits of a copy](bug-rebuild-drops-the-commits-of-a-copy.md)
- [A rebuild dropped the log that followed a head with a damaged ledger](bug-rebuild-drops-the-log-after-a-damaged-ledger.md)
- [A rebuild erased an undeleted database](bug-rebuild-erases-an-undeleted-database.md)
- [A rebuild from an earlier catalog's backup took terms back](bug-rebuild-from-an-earlier-backup-takes-terms-back.md)
- [A rebuild that took a parent from the log deleted its branch's packs](bug-rebuild-from-the-log-deletes-a-branchs-packs.md)
- [A rebuild gave a name back to its deleted database](bug-rebuild-gives-a-name-to-its-deleted-database.md)
- [A rebuild went back to an old head](bug-rebuild-goes-back-to-an-old-head.md)
- [A rebuild hung on one damaged object](bug-rebuild-hangs-on-a-damaged-object.md)
- [A rebuild didn't report a damaged last record](bug-rebuild-ignores-damaged-log-frames.md)
- [A rebuild ignored the log nodes' notes of a database that had no row](bug-rebuild-ignores-trims-of-unknown-databases.md)
- [An old orphan stopped a rebuild](bug-rebuild-is-stopped-by-an-old-orphan.md)
- [A rebuild kept a head without its pack](bug-rebuild-keeps-a-head-without-its-pack.md)
- [After a rebuild a database was both erased and in the trash](bug-rebuild-leaves-a-database-erased-and-in-the-trash.md)
- [A rebuild lost a database that had just been created](bug-rebuild-loses-a-new-database.md)
- [A rebuild lost audit entries of any age](bug-rebuild-loses-old-audit-entries.md)
- [A rebuild lost acknowledged teams and settings](bug-rebuild-loses-teams-and-settings.md)
- [A rebuild served an older state if the store had lost a head that the backup lacked](bug-rebuild-misses-a-lost-head-that-the-backup-lacks.md)
- [A rebuild missed an undeletion that commits showed](bug-rebuild-misses-an-undeletion.md)
- [A rebuild overlooked an idle database's missing pack](bug-rebuild-overlooks-an-idle-databases-missing-pack.md)
- [A rebuild passed over a damaged head silently](bug-rebuild-passes-over-a-damaged-head-silently.md)
- [A rebuild pinned nothing for a branch whose head, or whose ancestor's, was unreadable](bug-rebuild-pins-nothing-for-an-unreadable-branch.md)
- [A rebuild preferred the log to a head, and lost a large commit](bug-rebuild-prefers-the-log-to-a-head-and-loses-a-large-commit.md)
- [A rebuild on an old copy of the bucket lost an awake database whole](bug-rebuild-refuses-an-older-head.md)
- [A rebuild renamed a database without saying so](bug-rebuild-renames-a-database-unreported.md)
- [A rebuild skipped log disks that had changed their name](bug-rebuild-skips-log-disks-that-changed-their-name.md)
- [A rebuild swept packs that no chosen head had](bug-rebuild-sweeps-packs-that-no-chosen-head-has.md)
- [A rebuild swept the packs of a branch that the backup had](bug-rebuild-sweeps-the-packs-of-a-recorded-branch.md)
- [A rebuild took a first head whose packs were gone](bug-rebuild-takes-a-head-without-its-packs.md)
- [After a gap, a rebuild took an erased parent for one that had lost its head](bug-rebuild-takes-an-erased-parent-to-lack-its-head.md)
- [A rebuild replayed an import's log onto an empty database, and deleted its packs](bug-rebuild-takes-an-import-to-begin-empty.md)
- [A rebuild took the name of an undeleted database](bug-rebuild-takes-the-name-of-an-undeleted-database.md)
- [A rebuild vouched for half a copy](bug-rebuild-vouches-for-half-a-copy.md)
- [A rebuild waited for log nodes that were removed from an idle cluster](bug-rebuild-waits-for-log-nodes-removed-while-idle.md)
- [A rebuild whose store lacked the last era gave out its terms again](bug-rebuild-without-a-backup-takes-terms-back.md)
- [`--rebuild-without` stayed in force](bug-rebuild-without-stays-in-force.md)
- [The recovery drill failed as written](bug-recovery-drill-fails-as-written.md)
- [Log nodes that had been removed stopped a rebuild](bug-removed-log-nodes-stop-a-rebuild.md)
- [A revocation after a rebuild missed tokens](bug-revocation-after-a-rebuild-misses-tokens.md)
- [After a rebuild on an old copy of the bucket, a revocation ended nothing](bug-revocation-misses-tokens-after-an-old-copy.md)
- [A second rebuild made a database unreadable](bug-second-rebuild-makes-a-database-unreadable.md)
- [A second rebuild recovered too little](bug-second-rebuild-recovers-too-little.md)
- [An unfinished backup made a rebuild drop new databases](bug-unfinished-backup-drops-new-databases.md)

#### Nodes, drains and wakes

- [A compute that lost full packets kept its work](bug-compute-that-loses-large-packets-keeps-its-work.md)
- [A drain failed long requests](bug-drain-fails-long-requests.md)
- [A drain never ended while kept streams were busy](bug-drain-never-ends-under-short-requests.md)
- [A drained node showed no databases before it could be stopped](bug-drained-node-shows-no-databases-too-soon.md)
- [A compute whose folder was emptied could no longer spill](bug-emptied-compute-folder-fails-until-restart.md)
- [A gateway ended when it started on a new, full disk](bug-new-folder-on-a-full-disk.md)
- [Restarting a drained compute left writes in doubt](bug-restart-of-a-drained-compute-leaves-writes-in-doubt.md)
- [A restarted compute was given a write, and lost it at once](bug-restarted-compute-loses-its-first-write.md)
- [SIGTERM of a compute left writes in doubt](bug-sigterm-leaves-writes-in-doubt.md)
- [SIGTERM of the only compute left writes in doubt](bug-sigterm-of-the-only-compute-leaves-writes-in-doubt.md)
- [One silent node used up all tries for detours](bug-silent-node-uses-up-the-detours.md)
- [A slow compute was sometimes found late](bug-slow-compute-is-found-late.md)
- [A segment never returned to a zone that had been slow](bug-slow-zone-is-never-returned-to.md)
- [A stopped compute could blame a database](bug-stopped-compute-blames-a-database.md)
- [The checker took a documented error for a breach](bug-suspend-interrupt-is-called-a-breach.md)
- [Unknown fields in a query were ignored](bug-unknown-query-fields-are-ignored.md)
- [A link that was turned back as unreachable took no detour](bug-unreachable-link-takes-no-detour.md)
- [Refused wakes were told to return too soon](bug-wake-refusals-give-too-short-a-hint.md)
- [Wakes were slow after a node died in a storm](bug-wakes-are-slow-after-a-death-in-a-storm.md)

#### Clocks

- [A node trusted its own clock until its first reading](bug-clock-is-trusted-before-its-first-reading.md)
- [A second member's fast clock moved the whole cluster](bug-clock-of-a-second-member-moves-the-cluster.md)
- [One member's fast clock spread after a restart](bug-clock-of-one-member-spreads-after-a-restart.md)
- [A starting node followed the clock of its only listed member](bug-clock-of-the-only-listed-member.md)
- [A step of the leader's clock erased deleted databases](bug-clock-step-erases-deleted-databases.md)
- [A step of a page server's clock expired history](bug-clock-step-expires-history.md)
- [A step of the clock made a live database seem new](bug-clock-step-hides-a-live-database.md)
- [A step of a compute's clock misdated all later commits](bug-clock-step-misdates-later-commits.md)
- [A step of the clock revived the refusals](bug-clock-step-revives-the-refusals.md)
- [A commit that waited was dated before its wait](bug-large-commit-is-dated-early.md)
- [A past time meant two commits while a large one waited for the log](bug-past-time-means-two-commits.md)
- [One member's slow clock spread after a restart](bug-slow-clock-of-one-member-spreads-after-a-restart.md)

#### Transactions and streams

- [A batch that committed and waited again held up the next writer](bug-batch-after-a-commit-holds-up-the-next-writer.md)
- [A batch committed half after its BEGIN had failed](bug-batch-commits-half-after-its-begin-times-out.md)
- [A batch could conflict behind a `COMMIT` that failed](bug-batch-conflicts-behind-a-refused-commit.md)
- [A deferred batch could still conflict](bug-batch-that-names-a-virtual-table-conflicts.md)
- [A batch that optimized could conflict](bug-batch-that-optimizes-conflicts.md)
- [A batch with a stored COMMIT conflicted](bug-batch-with-a-stored-commit-conflicts.md)
- [A cancelled write could still commit](bug-cancelled-write-commits-when-its-request-gives-way.md)
- [A committed transaction was called aborted after a move](bug-committed-transaction-is-called-aborted-after-a-move.md)
- [A conflict came as a plain SQLITE_BUSY](bug-conflict-is-a-plain-busy.md)
- [A conflict over protobuf lacked its code](bug-conflict-over-protobuf-lacks-its-code.md)
- [A connection failed for ever after a failed ROLLBACK](bug-connection-fails-for-ever-after-a-failed-rollback.md)
- [Deferred batches conflicted](bug-deferred-batches-conflict.md)
- [A drain called a running `COMMIT` aborted](bug-drain-calls-a-running-commit-aborted.md)
- [A dropped cursor skipped the rest of its batch](bug-dropped-cursor-commits-half-its-batch.md)
- [A dropped temporary table still expired its stream](bug-dropped-temporary-table-expires-its-stream.md)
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
- [A repeated request ran again behind its ROLLBACK](bug-repeated-baton-runs-again-after-a-rollback.md)
- [A repeated COMMIT found no transaction](bug-repeated-commit-finds-no-transaction.md)
- [A repeated COMMIT was called aborted](bug-repeated-commit-is-called-aborted.md)
- [A repeated `COMMIT` was refused, though it had committed](bug-repeated-commit-is-refused-though-it-committed.md)
- [`ROLLBACK` failed on a forfeited stream](bug-rollback-fails-on-a-forfeited-stream.md)
- [An error from the schema did not bind its transaction](bug-schema-error-escapes-the-snapshot.md)
- [A script conflicted over what it was not told](bug-script-conflicts-over-what-it-was-not-told.md)
- [A SELECT that writes was never replayed](bug-select-that-writes-is-never-replayed.md)
- [A snapshot outlived its transaction](bug-snapshot-outlives-its-transaction.md)
- [A used baton ran without a limit](bug-stale-baton-runs-without-a-limit.md)
- [A statement that was prepared before `BEGIN` ended its transaction](bug-statement-prepared-before-begin-ends-the-transaction.md)
- [Statements committed alone after SQLite had rolled back](bug-statements-commit-alone-after-sqlite-rolls-back.md)
- [A steady reader of a cursor was cut off](bug-steady-reader-of-a-cursor-is-cut-off.md)
- [Stored scripts were read without a limit](bug-stored-scripts-are-read-without-a-limit.md)
- [Too many streams closed their whole socket](bug-too-many-streams-close-a-socket.md)
- [Unchanged pages raised the position](bug-unchanged-pages-raise-the-position.md)
- [A WebSocket's transactions deadlocked behind waiting writers](bug-websocket-transactions-deadlock-behind-waiting-writers.md)

#### Clients and proxies

- [Knex failed for ever after a failed COMMIT](bug-knex-fails-for-ever-after-a-failed-commit.md)
- [Knex failed for ever after a statement of over 32 MiB](bug-knex-fails-for-ever-after-a-large-message.md)
- [Knex failed for ever after one HTTP error](bug-knex-fails-for-ever-after-an-http-error.md)
- [Knex hangs on a large result over HTTP](bug-knex-hangs-on-a-large-result.md)
- [Knex lost acknowledged writes after a failed COMMIT](bug-knex-loses-writes-after-a-failed-commit.md)
- [Knex's socket died while idle behind nginx](bug-knex-socket-dies-while-idle-behind-nginx.md)
- [Behind nginx, a cut result passed for a whole one](bug-nginx-passes-a-cut-result-as-whole.md)
- [A probe hung Python behind nginx](bug-probe-hangs-python-behind-nginx.md)
- [Python's second commit() succeeded with nothing stored](bug-python-commit-again-reports-success-for-nothing.md)
- [Python committed half a transaction after a failed COMMIT](bug-python-commits-half-after-a-failed-commit.md)
- [Python's `connection.executescript` hid that its savepoint was refused](bug-python-connection-script-loses-its-savepoint.md)
- [Python's script was refused after part of it had committed](bug-python-script-is-refused-after-part-committed.md)
- [Python's script was unwatched on a new connection](bug-python-script-is-unwatched-on-a-new-connection.md)
- [Python's script lost its savepoint](bug-python-script-loses-its-savepoint.md)
- [Python's next write committed alone after a rollback in a cursor](bug-python-write-commits-alone-after-a-rollback-in-a-cursor.md)
- [Python's write deadlocked with its own cursor](bug-python-write-deadlocks-with-its-own-cursor.md)
- [One task's time-out aborted another's transaction](bug-rust-time-out-aborts-another-transaction.md)
- [A time-out in an upload aborted another task's transaction](bug-rust-time-out-in-an-upload-aborts-another-transaction.md)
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

#### SQL

- [ALTER COLUMN misread a number that ends in a dot](bug-alter-column-misreads-a-trailing-dot.md)
- [ALTER COLUMN missed a natural join](bug-alter-column-misses-a-natural-join.md)
- [ALTER COLUMN spoiled a full-text index](bug-alter-column-spoils-a-text-index.md)
- [ALTER COLUMN spoiled another column's Latin-1 default](bug-alter-column-spoils-latin1-in-other-columns.md)
- [changes() was wrong inside triggers](bug-changes-is-wrong-inside-triggers.md)
- [changes() was zero after a wait for the lock](bug-changes-is-zero-after-a-wait-for-the-lock.md)
- [changes() was zero on a database that had just woken](bug-changes-is-zero-on-a-cold-database.md)
- [defer_foreign_keys was forgotten before BEGIN](bug-deferral-of-keys-is-forgotten-before-begin.md)
- [DROP TABLE misjudged which rows have parents](bug-drop-misjudges-which-rows-have-parents.md)
- [DROP TABLE missed a child whose name isn't UTF-8](bug-drop-misses-a-child-with-a-latin1-name.md)
- [The drop of a missing table took the write lock](bug-drop-of-a-missing-table-takes-the-lock.md)
- [The drop of a virtual table cascaded](bug-drop-of-a-virtual-table-cascades.md)
- [DROP TABLE took any table for the copy](bug-drop-takes-any-table-for-the-copy.md)
- [A dropped table kept its violations](bug-dropped-table-keeps-its-violations.md)
- [An INSERT that failed its foreign key was committed](bug-failed-insert-is-committed.md)
- [A `REPLACE` that failed left its orphan](bug-failed-replace-leaves-its-orphan.md)
- [An integrity check ended its transaction unseen](bug-integrity-check-ends-a-transaction-unseen.md)
- [An integrity check reported damage that was not there](bug-integrity-check-reports-false-damage.md)
- [A table with no rowid left was blamed on temporary space](bug-last-rowid-is-blamed-on-temporary-space.md)
- [LIKE missed rows after another stream's PRAGMA](bug-like-misses-rows-after-another-streams-pragma.md)
- [A view of constants outlived its replacement](bug-replaced-view-gives-its-old-rows.md)
- [Reserved rowids moved the counters beside a full-text index](bug-reserved-rowids-move-the-counters.md)
- [A temporary trigger fired after it was rolled back](bug-rolled-back-trigger-still-fires.md)
- [A change of schema traded one orphan for another](bug-schema-change-trades-one-orphan-for-another.md)
- [A sound full-text table was called damaged](bug-sound-full-text-table-is-called-damaged.md)
- [Undoing a restore gave an AUTOINCREMENT rowid twice](bug-undone-restore-gives-a-rowid-twice.md)
- [Another stream's rollback ended a deferral of keys](bug-undone-schema-change-ends-a-deferral.md)
- [`VACUUM` freed no space](bug-vacuum-frees-nothing.md)
- [A table of 2,000 columns refused rows once rowids were reserved](bug-wide-table-refuses-reserved-rowids.md)

#### Imports, exports and checks

- [A check called a sound branch damaged](bug-check-calls-a-sound-branch-damaged.md)
- [A check passed a database that could not be written](bug-check-passes-an-unreadable-database.md)
- [A check called a sound database damaged](bug-check-reports-false-damage.md)
- [A D1 dump with a NUL in a value could not be loaded](bug-d1-dump-with-a-nul-cannot-be-loaded.md)
- [A D1 dump with ON CONFLICT REPLACE was refused](bug-d1-dump-with-on-conflict-replace-is-refused.md)
- [A dump lost its AUTOINCREMENT counters](bug-dump-loses-its-autoincrement-counters.md)
- [A dump with an early NUL was called encrypted](bug-dump-with-a-nul-is-called-no-database.md)
- [An export replaced a file without `--force`](bug-export-overwrites-a-file-without-force.md)
- [An import called a broken NOT NULL damage](bug-import-calls-a-broken-not-null-damage.md)
- [An import could not read its standard input](bug-import-cannot-read-its-standard-input.md)
- [An import dropped rows after a NUL](bug-import-drops-rows-after-a-nul.md)
- [An import refused the file of a killed writer](bug-import-refuses-a-hot-journal.md)
- [An import took half of an open transaction](bug-import-takes-half-of-an-open-transaction.md)
- [An imported file's cache size made scans fail](bug-imported-cache-size-makes-scans-fail.md)
- [An imported schema filled the gateway](bug-imported-schema-fills-the-gateway.md)
- [A piped import left the newest commits behind](bug-piped-import-leaves-its-wal-behind.md)
- [A dump that an editor had saved as Windows-1252 was imported with spoiled text](bug-resaved-dump-is-imported-with-spoiled-text.md)
- [A dump with one Latin-1 value was refused](bug-sqlite3-dump-with-latin1-is-refused.md)
- [A zeroed sector of a UTF-16 dump dropped rows](bug-zeroed-sector-of-a-utf16-dump-drops-rows.md)

#### Tokens, names and the audit log

- [The audit log filed calls under the wrong team](bug-audit-log-files-calls-under-the-wrong-team.md)
- [A commit after a read-only token was called aborted](bug-commit-after-a-read-only-token-is-called-aborted.md)
- [A held request reached an undeleted namesake](bug-held-request-reaches-an-undeleted-namesake.md)
- [Calls on nodes escaped the audit log](bug-node-calls-escape-the-audit-log.md)
- [A read-only token ended a writer's transaction](bug-read-only-token-ends-a-writers-transaction.md)
- [A read-only token turned off other streams' constraints](bug-read-only-token-turns-off-constraints.md)
- [A revocation returned while a compute could still serve the token](bug-revocation-returns-before-a-lease-ends.md)
- [A team's revocation missed its trash](bug-revoked-tokens-return-with-an-undelete.md)
- [A revoked token's transaction lived on](bug-revoked-tokens-transaction-lives-on.md)
- [A small request was dated from its last byte](bug-slow-request-reaches-a-new-namesake.md)
- [SQL ignored `Tidewell-Database-Id`](bug-sql-ignores-the-database-id.md)
- [A remembered route followed a database to its new name](bug-stale-route-writes-to-a-renamed-database.md)

#### Quotas, usage and shared resources

- [A rebuild's blind pins filled another team's quota](bug-blind-pins-fill-another-teams-quota.md)
- [A drain gave a database's place in the `awake` quota away](bug-drain-gives-away-an-awake-slot.md)
- [Endless calls stopped a compute](bug-endless-calls-stop-a-compute.md)
- [An erased branch and its parent still filled the quota](bug-erased-branch-and-parent-still-fill-the-quota.md)
- [An erased database still filled the quota](bug-erased-database-still-fills-the-quota.md)
- [An erasure that met a suspend dropped that wake's usage](bug-erasure-beside-a-suspend-drops-usage.md)
- [Escaped text filled a compute's memory](bug-escaped-text-fills-a-computes-memory.md)
- [A first quota overlooked recent growth](bug-first-quota-overlooks-recent-growth.md)
- [Fragments between pongs escaped the limits](bug-fragments-between-pongs-escape-the-limits.md)
- [Idle sockets held memory that no team paid for](bug-idle-sockets-hold-memory-that-no-team-pays-for.md)
- [Kept streams held uncounted SQL](bug-kept-streams-hold-uncounted-sql.md)
- [Large values skipped the teams' turns](bug-large-values-skip-the-teams-turns.md)
- [A lowered quota didn't hold](bug-lowered-quota-does-not-hold.md)
- [Many calls in one expression escaped the time limit](bug-many-calls-escape-the-time-limit.md)
- [A request of many steps filled a node's memory](bug-many-steps-fill-a-nodes-memory.md)
- [A database that ran computes out of memory was never set aside](bug-memory-killer-blames-nobody.md)
- [One team took all of a compute's SQL memory](bug-one-team-takes-all-sql-memory.md)
- [One team could take all of a compute's places and kept streams](bug-one-team-takes-every-place-on-a-compute.md)
- [One team could take all of a compute's spill disk](bug-one-team-takes-the-spill-disk.md)
- [One team took the whole budget for requests](bug-one-team-takes-the-whole-request-budget.md)
- [A quota call aborted a transaction](bug-quota-call-aborts-a-transaction.md)
- [A quota that was set during a wake was missed](bug-quota-set-during-a-wake-is-missed.md)
- [Refused requests held up the owner's wake](bug-refused-requests-hold-up-anothers-wake.md)
- [Slow schemas stalled other teams' transfers](bug-slow-schemas-stall-others-transfers.md)
- [Translated requests filled the gateway](bug-translated-requests-fill-the-gateway.md)
- [An undelete was refused to a team with nothing](bug-undelete-is-refused-to-a-team-with-nothing.md)
- [Usage counted a commit that was lost](bug-usage-counts-a-lost-commit.md)
- [A UTF-16 blob escaped the limit on NEAR](bug-utf16-blob-escapes-the-near-limit.md)
- [Waiting statements used up a compute's mappings](bug-waiting-statements-use-up-a-computes-mappings.md)
- [A team's quota was told to other teams](bug-wake-quota-is-told-to-other-teams.md)
- [WebSocket pings filled the gateway](bug-websocket-pings-fill-the-gateway.md)
- [A year's usage held only 92 days](bug-years-usage-holds-a-quarter.md)

#### The command line and the console

- [The console didn't say that it had rolled a transaction back](bug-console-hides-a-rollback.md)
- [Starting a copy of a local cluster's folder lost the original's commits](bug-copied-folder-loses-the-originals-commits.md)
- [Starting a copy of a local cluster's folder stopped the original](bug-copied-folder-stops-its-original.md)
- [Two copies of a local cluster that started together mixed](bug-copies-started-together-mix.md)
- [A D1 script was committed at its first trigger](bug-d1-script-commits-at-its-first-trigger.md)
- [A quota command undid another change](bug-quota-command-undoes-another-change.md)
- [A script's AUTOINCREMENT counter was dropped with status 0](bug-script-drops-a-counter-with-status-0.md)
- [A script was refused after part of it had committed](bug-script-is-refused-after-part-committed.md)
- [A script succeeded on a commit that was lost](bug-script-succeeds-on-a-commit-that-is-lost.md)
- [The shell dropped lines that were typed ahead](bug-shell-drops-lines-typed-ahead.md)
- [The shell dropped tabs, and the ends of long lines, from what was pasted](bug-shell-drops-tabs-from-a-paste.md)
- [The shell failed after its idle connection closed](bug-shell-fails-after-its-idle-connection-closes.md)
- [The shell forgot its PRAGMAs](bug-shell-forgets-its-pragmas.md)
- [On a dumb terminal the shell stored Backspace in the data](bug-shell-loses-the-terminals-keys.md)
- [The shell ran what followed `.quit`](bug-shell-runs-what-follows-quit.md)
- [The shell saved a Ctrl-C for the next statement](bug-shell-saves-a-ctrl-c-for-the-next-statement.md)
- [The shell called a commit rolled back](bug-shell-says-a-commit-was-rolled-back.md)
- [The shell's BEGIN took its snapshot early](bug-shells-begin-takes-its-snapshot-early.md)
- [Two local clusters could share a port](bug-two-local-clusters-share-a-port.md)
- [An unclosed comment swallowed the rest of a script](bug-unclosed-comment-swallows-a-script.md)

#### Tests and tools

- [The fault run's checker missed a namesake's cancel](bug-checker-blames-a-namesakes-cancel.md)
- [The comparison with SQLite looked away from lost transactions](bug-comparison-with-sqlite-skips-lost-transactions.md)
- [The scene of late reads raced the leader's verdict](bug-late-reads-scene-races-a-verdict.md)
- [The test kit took a dying node for a dead one](bug-test-kit-takes-a-dying-node-for-dead.md)

#### In 0.3.0

Each file says what is left of its bug, if anything.

- [An accepted signing key opened nothing](bug-accepted-signing-key-opens-nothing.md)
- [Keeping an added column changed other values](bug-added-column-changes-other-values.md)
- [Alembic was refused, and its cure failed](bug-alembic-is-refused-and-its-cure-fails.md)
- [ALTER COLUMN changed an unrelated stored column](bug-alter-column-changes-an-unrelated-stored-column.md)
- [ALTER COLUMN outlasted the time limit](bug-alter-column-outlasts-the-time-limit.md)
- [An anchor outlived the zones that called for it](bug-anchor-outlives-its-zones.md)
- [Another program's PRAGMA ended the guard against cascades](bug-another-programs-pragma-ends-the-guard.md)
- [Bare carriage returns hid part of a script](bug-bare-carriage-returns-hide-part-of-a-script.md)
- [A batch couldn't vacuum between two transactions](bug-batch-cannot-vacuum-between-transactions.md)
- [A branch was made of a lost pack](bug-branch-of-a-lost-pack.md)
- [A team got a branch of another team's namesake](bug-branch-of-another-teams-namesake.md)
- [A brief step of the clock spoils later restores](bug-brief-clock-step-spoils-later-restores.md)
- [A catalog member ended if its disk filled as it started](bug-catalog-member-ends-if-its-disk-fills-as-it-starts.md)
- [Changes got `OUTCOME_UNKNOWN` while log nodes had no room for their notes](bug-changes-need-room-for-the-notes.md)
- [`tidewell check` passed a lost database under a team's token](bug-check-passes-with-a-teams-token.md)
- [The checker flagged a branch of a stopped database](bug-checker-flags-a-branch-of-a-stopped-database.md)
- [A checkpoint wiped the last good copy of a pack](bug-checkpoint-wipes-the-last-good-copy.md)
- [Defects that no answer of the server's can cure](bug-clients-that-no-answer-can-help.md)
- [A clustered search missed new subjects](bug-clustered-search-misses-new-subjects.md)
- [Commits go on after a known loss](bug-commits-go-on-after-a-known-loss.md)
- [Commits go on after a read has found the loss](bug-commits-go-on-after-a-read-found-the-loss.md)
- [Commits went on over a large transaction's lost upload](bug-commits-go-on-over-a-lost-large-upload.md)
- [Commits wait behind roll-overs](bug-commits-wait-behind-roll-overs.md)
- [A conflicting pull locks the copy](bug-conflicting-pull-locks-the-copy.md)
- [Connections failed for ever after a reset](bug-connections-fail-for-ever-after-a-reset.md)
- [The console forgot a PRAGMA](bug-console-forgets-a-pragma.md)
- [The console opened another team's database](bug-console-opens-another-teams-database.md)
- [Copies of a live cluster's disks passed for it](bug-copied-disks-pass-for-the-cluster.md)
- [A copy of a folder started beside its cluster after a rotation](bug-copied-folder-starts-after-a-rotation.md)
- [A copy gets the deleted words of a full-text index](bug-copy-gets-deleted-words.md)
- [A copy kept later rows of its erased source](bug-copy-keeps-rows-of-its-erased-source.md)
- [A cut-off replica answers a new commit's position with lost rows](bug-cut-off-replica-shows-a-lost-history.md)
- [A cut pull passed for a whole one](bug-cut-pull-passes-for-whole.md)
- [Damage stopped the upload of a large transaction or a restore](bug-damage-stops-the-upload-of-a-pointer.md)
- [A dead wake stopped the catalog long after](bug-dead-wake-stops-the-catalog.md)
- [A deleted branch lived on after a reset](bug-deleted-branch-lives-on-after-a-reset.md)
- [A deleted branch stayed on the tier](bug-deleted-branch-stays-on-the-tier.md)
- [A deleted database stayed on the tier](bug-deleted-database-stays-on-the-tier.md)
- [Deletions stopped for ten minutes after a member's restart](bug-deletions-stop-after-a-members-restart.md)
- [A batch that described its temporary view was refused](bug-described-temporary-view-is-refused.md)
- [A diff or a dump that finds no room gets `OUTCOME_UNKNOWN`](bug-diff-without-room-has-an-unknown-outcome.md)
- [A disk went back to its retired name, after going back a release](bug-disk-returns-to-a-retired-name-after-going-back.md)
- [Django's migration stopped half way](bug-django-cannot-migrate-a-model-with-children.md)
- [Django committed a block past a write that had failed](bug-django-commits-past-a-failed-write.md)
- [The manual's Django backend went on in a transaction whose state it didn't know](bug-django-goes-on-in-a-doubtful-transaction.md)
- [The manual's Django backend lost saves after a failed commit](bug-django-loses-saves-after-a-failed-commit.md)
- [Django lost its saves on a WebSocket](bug-django-loses-saves-on-a-socket.md)
- [A migration was `done`, and had missed a restore](bug-done-migration-misses-a-restore.md)
- [After a doubtful rebuild, another committed an aborted transaction](bug-doubtful-rebuild-lets-an-aborted-transaction-back.md)
- [Downloaded text became a formula](bug-downloaded-text-becomes-a-formula.md)
- [A drain never ended after a rebuild that lost commits](bug-drain-counts-records-kept-for-a-rebuild.md)
- [A drain failed a long restore](bug-drain-fails-a-long-restore.md)
- [A drain of silent log nodes loses a waiting database's commits](bug-drain-settles-a-waiting-roll-over.md)
- [Replaced log disks took the notes of uploads along](bug-drained-log-disks-take-the-notes-of-uploads-along.md)
- [A dump by `quote()` changed a real](bug-dump-by-quote-changes-a-real.md)
- [A dump changed the digits of reals](bug-dump-changes-the-digits-of-reals.md)
- [One dump filled a gateway's memory](bug-dump-fills-a-gateways-memory.md)
- [A dump forgot `user_version`](bug-dump-forgets-user-version.md)
- [A dump with a missing collation was refused](bug-dump-with-a-missing-collation-is-refused.md)
- [`each migrate` failed a key to a unique column](bug-each-migrate-fails-a-key-to-a-unique-column.md)
- [`each migrate` gave rows to other parents](bug-each-migrate-gives-rows-to-other-parents.md)
- [A query on each database filled a gateway's memory](bug-each-query-fills-a-gateways-memory.md)
- [`each query` held its columns' names unpaid](bug-each-query-holds-column-names-unpaid.md)
- [Eight slow copies stopped a team's syncs](bug-eight-slow-copies-stop-a-teams-syncs.md)
- [Members on empty folders let copies onto the bucket](bug-empty-members-let-copies-onto-the-bucket.md)
- [Ended named tokens were listed, and signing keys outlived a leak](bug-ended-named-tokens-are-listed-as-valid.md)
- [`db erase` erased other teams' databases](bug-erase-takes-other-teams-databases.md)
- [An erased database left its hourly counters](bug-erased-database-leaves-its-usage.md)
- [An erased parent's later rows stayed on the tier](bug-erased-parents-later-rows-stay-on-the-tier.md)
- [An erasure destroyed a database that had been renamed](bug-erasure-beside-a-rename.md)
- [An erasure left an object on MinIO](bug-erasure-leaves-an-object-on-minio.md)
- [A team's later erasures pushed an earlier one out of the audit log](bug-erasures-push-out-an-erasure.md)
- [An export kept deleted locations](bug-export-keeps-deleted-locations.md)
- [An export kept the deleted words of an index whose tokenizer is absent](bug-export-keeps-words-of-an-absent-tokenizer.md)
- [An export left out a table named like a graph](bug-export-leaves-out-a-table-named-shadow.md)
- [An export went on after its database had left the token's reach](bug-export-outlasts-a-rename.md)
- [An export's note outlived a later writer](bug-exports-note-outlives-a-later-writer.md)
- [A failed INSERT in a rebuild kept its rows](bug-failed-insert-in-a-rebuild-keeps-its-rows.md)
- [A failed listing hid an object's remnants](bug-failed-listing-hides-remnants.md)
- [A failed push committed half](bug-failed-push-commits-half.md)
- [Half a transaction committed after a failed `RELEASE`](bug-failed-release-commits-half-a-transaction.md)
- [A false report of damage stopped a sound database](bug-false-damage-report-stops-a-sound-database.md)
- [The fault run excused too much of local copies](bug-fault-run-excuses-local-copies.md)
- [The fault run waited for a paused gateway's applications](bug-fault-run-waits-for-a-paused-gateways-applications.md)
- [A restarted catalog drops the commits of a silent log node](bug-fence-drops-a-silent-nodes-commits.md)
- [A restarted catalog passes over log nodes whose drain never ended](bug-fence-passes-over-an-unfinished-drain.md)
- [The first write after a restore past a lost pack got DAMAGED](bug-first-write-after-a-restore-is-refused.md)
- [A first write waits for a listing of the whole history](bug-first-write-waits-for-a-listing-of-all-history.md)
- [A flood of management calls through ten gateways slowed other teams](bug-flood-through-many-gateways.md)
- [The history's floor passes an open snapshot](bug-floor-passes-an-open-snapshot.md)
- [A forgotten pin loses a large commit](bug-forgotten-pin-loses-a-large-commit.md)
- [A full database couldn't delete rows](bug-full-database-cannot-delete-rows.md)
- [A full or failing disk ended a log node or a catalog member](bug-full-disk-ends-a-node.md)
- [A garbled object was saved only in part, and passed on](bug-garbled-object-is-saved-in-part.md)
- [`nodes go-on` succeeds while a writer still waits](bug-go-on-succeeds-beside-a-damaged-record.md)
- [`nodes go-on` succeeded in vain, and `nodes list` failed during a rebuild](bug-go-on-succeeds-with-too-few-log-nodes.md)
- [Going on beside an old log disk loses a commit](bug-going-on-loses-a-commit.md)
- [A healthy list hides damaged records](bug-healthy-list-hides-damaged-records.md)
- [A `Hostname` was no DNS name](bug-hostname-is-no-dns-name.md)
- [Hot writers took a page server far past a small budget](bug-hot-writers-pass-a-small-budget.md)
- [Hot writers take a page server past a small budget](bug-hot-writers-pass-a-small-memory-budget.md)
- [Hung log disks kept out the nodes that would replace them](bug-hung-log-disks-keep-new-nodes-out.md)
- [Hung reads stopped uploads](bug-hung-reads-stop-uploads.md)
- [A hung store kept four large transactions for 100 s](bug-hung-store-keeps-large-transactions-for-two-turns.md)
- [Hung uploads lengthened each other's deadline](bug-hung-uploads-lengthen-each-others-deadline.md)
- [An import changes old rows' values in an added column](bug-import-changes-an-added-column.md)
- [An import on a full disk dropped a vector index](bug-import-on-a-full-disk-drops-a-vector-index.md)
- [An imported table of an extension couldn't be dropped](bug-imported-table-of-an-extension-cannot-be-dropped.md)
- [Keeping tokens twice kept those of a forgotten recovery](bug-keeping-tokens-twice-keeps-a-forgotten-recoverys.md)
- [A kept token was refused after an upload during a hold](bug-kept-token-is-refused-after-an-upload-in-a-hold.md)
- [Kept tokens were refused for a minute after a rebuild was accepted](bug-kept-tokens-are-refused-for-a-minute.md)
- [Kept tokens were called revoked while the catalog was down](bug-kept-tokens-fail-while-the-catalog-is-down.md)
- [A key that was added again refused a valid token](bug-key-added-again-refuses-a-valid-token.md)
- [A key was trusted for an hour after it had left its JWKS](bug-key-outlasts-its-jwks.md)
- [Some known damage stopped no commit](bug-known-damage-stops-no-commit.md)
- [A large commit passed a size limit](bug-large-commit-passes-a-size-limit.md)
- [A branch with a large first commit was rebuilt as if it began empty](bug-large-first-commit-hides-a-branch.md)
- [A large push, or one with an infinity, never succeeded](bug-large-push-never-succeeds.md)
- [The last readers of a crowd ran out of memory](bug-last-readers-of-a-crowd-run-out-of-memory.md)
- [A push's late cascade left a wrong count](bug-late-cascade-of-a-push-leaves-a-wrong-count.md)
- [A late cascade reached the rebuilt table](bug-late-cascade-reaches-the-rebuilt-table.md)
- [A late copy of a refused call could take effect](bug-late-copy-of-a-refused-call.md)
- [A late trim made a second recovery drop whole commits](bug-late-trim-drops-whole-commits.md)
- [A node that was killed just after a very late upload leaked an object](bug-late-upload-leaks-an-object.md)
- [A later push deleted a child that had followed its parent](bug-later-push-deletes-a-moved-child.md)
- [A link kept more than its test had allowed](bug-links-keep-more-than-their-bound.md)
- [Loads passed the page server's budget](bug-loads-pass-the-page-servers-budget.md)
- [A local write was merged at every 64th commit](bug-local-write-is-merged-at-a-generations-end.md)
- [Log nodes forget a live writer's handle](bug-log-nodes-forget-a-live-writers-handle.md)
- [`execute("BEGIN")` succeeded, and began nothing](bug-lone-begin-succeeds-and-begins-nothing.md)
- [A long CREATE INDEX filled a compute's memory](bug-long-create-index-fills-a-computes-memory.md)
- [Long polls hung after a crowd had left](bug-long-polls-hang-after-a-crowd-has-left.md)
- [The tier didn't rescue a lost head](bug-lost-head-is-not-rescued.md)
- [A lost object takes commits where there is no tier](bug-lost-object-takes-commits-without-a-tier.md)
- [A lost pack of free pages stopped a database for good](bug-lost-pack-of-free-pages-stops-a-database.md)
- [A lost chunk of records barred a restore past it](bug-lost-records-bar-a-restore.md)
- [One zone's loss stops databases for good](bug-lost-zone-stops-databases.md)
- [`migrate()` committed the rest after a `ROLLBACK`](bug-migrate-commits-the-rest-after-a-rollback.md)
- [A migration changed a database outside its prefix](bug-migration-changes-a-database-outside-its-prefix.md)
- [A migration was `done`, and had missed a database of its last round](bug-migration-misses-its-last-round.md)
- [A migration outlived a rotated token](bug-migration-outlives-a-rotated-token.md)
- [A migration overwrote a column with its name](bug-migration-overwrites-a-column-with-its-name.md)
- [A catalog that had moved took itself for a copy](bug-moved-catalog-takes-itself-for-a-copy.md)
- [Suspends and moves wait behind roll-overs](bug-moves-wait-behind-roll-overs.md)
- [Near-duplicates were missed together](bug-near-duplicates-are-missed-together.md)
- [New machines displaced running log nodes of their names](bug-new-machines-displace-running-nodes.md)
- [A new node gave its name up too early](bug-new-node-gives-its-name-up-early.md)
- [A new replica was stale until its first pull](bug-new-replica-is-stale.md)
- [A table's name ended the guard against cascades](bug-new-table-ends-the-guard-against-cascades.md)
- [A new token read deleted rows through a partial copy](bug-new-token-reads-deleted-rows-through-a-partial-copy.md)
- [Nothing limits one address's rate of requests](bug-nothing-limits-one-address.md)
- [A compute whose packets are only often late kept its work](bug-often-late-compute-is-not-drained.md)
- [Two old log disks lose commits from an outage of the catalog](bug-old-disks-in-a-catalog-outage.md)
- [A log node's old hiccup stops a restarted catalog](bug-old-hiccup-stops-a-restarted-catalog.md)
- [Log disks that went back with the bucket proved its backup whole](bug-old-log-disks-prove-an-old-backup.md)
- [An old orphan stopped a rebuild](bug-old-orphan-stops-a-rebuild.md)
- [An old overdraft barred a full database's deletions](bug-old-overdraft-bars-deletions.md)
- [An old snapshot fetched each blob many times](bug-old-snapshot-fetches-each-blob-many-times.md)
- [A `libsql-experimental` replica that fell behind the window failed for good](bug-older-replica-behind-the-window.md)
- [One machine's bad disk stops reads and commits](bug-one-bad-disk-stops-commits.md)
- [One hung upload failed a large commit](bug-one-hung-upload-fails-a-large-commit.md)
- [A backup passed for whole with one note unread and the other gone back](bug-one-old-and-one-unread-note-prove-a-backup.md)
- [One doubtful roll-over stops the whole catalog](bug-one-roll-over-stops-the-catalog.md)
- [One doubtful wake stops the whole catalog](bug-one-wake-stops-the-catalog.md)
- [One wrong clock deletes unexpired rows](bug-one-wrong-clock-deletes-unexpired-rows.md)
- [One wrong clock refused large commits and exports](bug-one-wrong-clock-refuses-large-commits.md)
- [Optimizing two text indexes stopped a compute](bug-optimizing-two-text-indexes-stops-a-compute.md)
- [A reader's overdraft passed a page server's budget](bug-overdraft-passes-a-page-servers-budget.md)
- [An oversized pipeline got too few results](bug-oversized-pipeline-gets-too-few-results.md)
- [The JavaScript package committed half after a wrapped error](bug-package-commits-half-after-a-wrapped-error.md)
- [The JavaScript package committed half of a task that its block didn't await](bug-package-commits-half-of-an-async-callback.md)
- [The JavaScript package committed half where Node only warns](bug-package-commits-half-where-rejections-only-warn.md)
- [The JavaScript package committed past an error that nobody caught](bug-package-commits-past-an-error-that-nobody-caught.md)
- [The JavaScript package read outside its transaction](bug-package-reads-outside-its-transaction.md)
- [A statement could split a transaction of the packages](bug-packages-commit-half-by-a-statement.md)
- [A page server without a disk kept its databases](bug-page-server-without-a-disk-keeps-its-databases.md)
- [A partial copy hung after one failed fetch](bug-partial-copy-hangs-after-one-failed-fetch.md)
- [A partial copy hung after the history window](bug-partial-copy-hangs-after-the-history-window.md)
- [A partial copy of an analyzed database never opened](bug-partial-copy-of-an-analyzed-database-never-opens.md)
- [A writer's patience outlasts a slow spell that ends unseen](bug-patience-outlasts-an-unseen-recovery.md)
- [Payload's migration stopped half way](bug-payloads-migration-stops-half-way.md)
- [Pings ended a busy client's socket](bug-pings-end-a-busy-socket.md)
- [Pods that came back on retired disks never worked](bug-pods-that-come-back-never-work.md)
- [Polling for changes overloaded the catalog](bug-polling-for-changes-overloads-the-catalog.md)
- [A POSIX class stored other text than in sqlean](bug-posix-class-differs-from-sqlean.md)
- [A power cut ended every embedded replica](bug-power-cut-ends-embedded-replicas.md)
- [A pulled upsert deleted the children that should follow](bug-pulled-upsert-deletes-the-children-that-should-follow.md)
- [Pulls filled a gateway's memory](bug-pulls-fill-a-gateways-memory.md)
- [Pulls passed the page server's budget](bug-pulls-pass-the-page-servers-budget.md)
- [A push changed a row that had left its trigger's reach](bug-push-changes-a-row-that-left-its-triggers-reach.md)
- [A push deleted another client's row](bug-push-changes-another-clients-row.md)
- [A push deleted children that the copy kept](bug-push-deletes-child-rows.md)
- [A push deletes children that were moved before their parent](bug-push-deletes-children-that-were-moved-first.md)
- [A push dropped the real table for a temporary one](bug-push-drops-the-real-table-for-a-temporary-one.md)
- [A push fired triggers twice](bug-push-fires-triggers-twice.md)
- [A push gave one parent's children to another](bug-push-gives-children-to-another-parent.md)
- [A push lost the change of a key](bug-push-loses-a-row-whose-key-changed.md)
- [A push lost a trigger's update of a new row](bug-push-loses-a-triggers-update-of-its-own-row.md)
- [A push lost effects of a DELETE trigger](bug-push-loses-effects-of-a-delete-trigger.md)
- [A push renumbered a new row, and gave its children away](bug-push-renumbers-a-new-row.md)
- [Any update of a reference lets a push reuse an id](bug-push-reuses-an-id-beside-any-update.md)
- [A push skipped triggers that only refuse](bug-push-skips-triggers-that-refuse.md)
- [A push stored a stale total past the check of triggers](bug-push-stores-a-stale-total.md)
- [A push undid a reset or a restore](bug-push-undoes-a-reset.md)
- [A pushed row fired its trigger nowhere](bug-pushed-row-fires-its-trigger-nowhere.md)
- [Two pushes lost a trigger's count](bug-pushes-lose-a-triggers-count.md)
- [The Python package gave another statement's rowid](bug-python-package-gives-another-statements-rowid.md)
- [The Python package refused `None` for its parameters](bug-python-package-refuses-none-for-its-parameters.md)
- [Python's serverless driver couldn't read a line separator](bug-python-serverless-cannot-read-a-line-separator.md)
- [A query answered twice for a renamed database](bug-query-answers-a-renamed-database-twice.md)
- [A rebuild deleted a database for an expiry that had been lifted](bug-rebuild-applies-a-lifted-expiry.md)
- [A rebuild told the operator to erase a deleted database](bug-rebuild-calls-a-deletion-an-erasure.md)
- [A rebuild dropped the commits of log nodes that its backup lacked](bug-rebuild-drops-commits-of-late-log-nodes.md)
- [A second recovery put a commit on another history's head](bug-rebuild-from-a-newer-copy-mixes-histories.md)
- [A rebuild goes on without a late log node](bug-rebuild-goes-on-without-a-late-log-node.md)
- [A rebuild hid lost commits after log nodes had come and gone](bug-rebuild-hides-commits-of-removed-log-nodes.md)
- [A rebuild never mentioned a lost import](bug-rebuild-never-mentions-a-lost-import.md)
- [A rebuild and the notes passed over log nodes whose drain never ended](bug-rebuild-passes-over-an-unfinished-drain.md)
- [A rebuild passed over log nodes that had left and were undrained](bug-rebuild-passes-over-undrained-log-nodes.md)
- [A rebuild read a retired disk in place of its replacement](bug-rebuild-reads-a-retired-disk-for-its-replacement.md)
- [A rebuild undid renames, and didn't say that it might](bug-rebuild-undoes-renames-unreported.md)
- [A rebuild upset SQLite's count of violations](bug-rebuild-upsets-the-count-of-violations.md)
- [A rebuild waited for a log node that had just been retired](bug-rebuild-waits-for-a-log-node-just-retired.md)
- [Two recoveries in the same second shared a history](bug-recoveries-in-one-second-share-a-history.md)
- [A refused call took effect in a rebuild](bug-refused-call-takes-effect-beyond-a-gap.md)
- [A refused push hid its guard's error](bug-refused-push-hides-its-guards-error.md)
- [A refused temporary table ended a program in `migrate()`](bug-refused-temporary-table-ends-a-program-in-migrate.md)
- [A refused undelete hid a deletion from a rebuild](bug-refused-undelete-hides-a-deletion.md)
- [A pattern stopped a compute](bug-regexp-pattern-stops-a-compute.md)
- [`regexp_replace` stored other text than sqlean's](bug-regexp-replace-differs-from-sqleans.md)
- [`regexp_replace` forgot its groups](bug-regexp-replace-forgets-its-groups.md)
- [What only memory had of a lost object wasn't saved](bug-remnants-in-memory-are-not-saved.md)
- [Remnants outlived their history](bug-remnants-outlive-their-history.md)
- [Log disks under new host names counted as lost](bug-renamed-hosts-lose-their-log-disks.md)
- [A repeated push was applied twice](bug-repeated-push-is-applied-twice.md)
- [A repeated `RELEASE` was refused, though it had committed](bug-repeated-release-is-refused-though-it-committed.md)
- [Replaced log disks took the notes of deletions along](bug-replaced-log-disks-take-their-notes-along.md)
- [A page server that was replaced under its name went on publishing](bug-replaced-page-server-goes-on-publishing.md)
- [A replica can pass for another database's](bug-replica-passes-for-another-databases.md)
- [A reseed passed for a rebuild](bug-reseed-passes-for-a-rebuild.md)
- [A reseed took the children of a key with no action](bug-reseed-takes-the-children-of-a-key-with-no-action.md)
- [A parent that was reset and then renamed seemed deleted](bug-reset-and-renamed-parent-seems-deleted.md)
- [A reset wiped a database that had been renamed](bug-reset-overwrites-a-renamed-database.md)
- [A reset wiped a branch that had `block_writes`](bug-reset-wipes-a-blocked-branch.md)
- [A restart forgot that an erasure had passed a silent node](bug-restart-forgets-a-silent-uploader.md)
- [A restarted log node keeps a segment that was given up](bug-restarted-node-keeps-a-dropped-segment.md)
- [A restore brought back a lost pack](bug-restore-brings-back-a-lost-pack.md)
- [Commits stopped again after a restore past a lost upload](bug-restore-past-a-lost-upload-stays-stopped.md)
- [A restore to before a reset gave the parent's rows](bug-restore-to-before-a-reset-gives-the-parents-rows.md)
- [A restore to a time in the future said "Restored"](bug-restore-to-the-future.md)
- [A restored mark let a push into an import](bug-restored-mark-lets-a-push-into-an-import.md)
- [Retired log disks that were put back saved no database](bug-retired-disks-that-are-put-back-save-no-database.md)
- [Retired log disks displaced their replacements](bug-retired-log-disks-displace-their-replacements.md)
- [A retired member got a vote that no list showed](bug-retired-member-gets-a-hidden-vote.md)
- [Keys that an acceptance had revoked stayed listed](bug-revoked-keys-block-their-successors.md)
- [A revoked token got a pull that had waited](bug-revoked-token-gets-a-waiting-pull.md)
- [A revoked token held its team's share of connections](bug-revoked-token-holds-its-teams-connections.md)
- [A revoked token came back with a copy from before the upgrade](bug-revoked-token-returns-with-a-copy-from-before-the-upgrade.md)
- [A revoked token came back with a copy from before a rebuild](bug-revoked-token-returns-with-an-older-copy.md)
- [A revoked token survived a reset](bug-revoked-token-survives-a-reset.md)
- [A revoked token works after going back from a recovery](bug-revoked-token-works-after-going-back.md)
- [Rows passed a quota behind a quoted name](bug-rows-pass-a-quota-behind-a-quoted-name.md)
- ["Safe to restart" counted log nodes, where a wake needs machines](bug-safe-to-restart-ignores-shared-machines.md)
- [A log node is called safe to restart, though the rest are in one zone](bug-safe-to-restart-ignores-zones.md)
- [A scoped token stopped working if the catalog died just after a wake](bug-scoped-token-stops-with-the-catalog-after-a-wake.md)
- [A take-over doesn't know of a segment's second anchor](bug-second-anchor-is-not-recorded.md)
- [An undeleted database took another team's plain name](bug-second-namesake-takes-the-plain-name.md)
- [Two recoveries gave a database the same history](bug-second-recovery-mixes-local-copies.md)
- [A second restart forgets a damaged commit](bug-second-restart-forgets-damage.md)
- [A closed segment in one zone gets no repair](bug-segment-in-one-zone-gets-no-repair.md)
- [A series with a fraction lost its rows](bug-series-with-a-fraction-loses-its-rows.md)
- [The serverless client committed half under a tracer](bug-serverless-commits-half-under-a-tracer.md)
- [The serverless client committed half when its `close` was late](bug-serverless-commits-half-when-its-close-is-late.md)
- [The serverless client's second straggler committed alone](bug-serverless-second-straggler-commits-alone.md)
- [A self-signed token got rows deleted just before it](bug-signed-token-gets-rows-deleted-just-before-it.md)
- [A signing key outlived a rotation that began before `finalize`](bug-signing-key-outlives-a-rotation-before-finalize.md)
- [A 65th token ended another's guard against cascades](bug-sixty-fifth-token-ends-a-guard.md)
- [A recovery whose clock was behind kept a forgotten one's tokens](bug-slow-clock-keeps-a-forgotten-recoverys-tokens.md)
- [A slow store hid the old audit log](bug-slow-store-hides-the-old-audit-log.md)
- [Slow writers leave for the same log nodes](bug-slow-writers-leave-for-the-same-nodes.md)
- [A download of 16 MB was refused as over 200 MB](bug-small-download-is-refused-as-over-200-mb.md)
- [A small request filled a compute's memory](bug-small-request-fills-a-computes-memory.md)
- [A read of one snapshot failed if it had a PRAGMA](bug-snapshot-read-with-a-pragma-fails-at-its-close.md)
- [Sound pushes were refused](bug-sound-push-is-refused.md)
- [A spare with no zone counted as a second zone, and kept its seat](bug-spare-counts-as-a-zone.md)
- [One stale answer of DNS hung databases for good](bug-stale-dns-answer-hangs-databases.md)
- [A restarted pod stayed down after a stale answer of DNS](bug-stale-dns-answer-keeps-a-pod-down.md)
- [Stale effects of triggers passed for times, or for equal reals](bug-stale-effects-pass-for-times.md)
- [Statistics showed deleted rows](bug-statistics-show-deleted-rows.md)
- [A stopped migration ran again after a rebuild](bug-stopped-migration-runs-after-a-rebuild.md)
- [Two zones that were stopped in order left commits in the third alone](bug-stopped-zones-leave-commits-in-one.md)
- [Storing an added column's default converted other columns](bug-stored-default-converts-other-columns.md)
- [Stored rows could pass a quota, and deletions could not](bug-stored-rows-pass-a-quota.md)
- [A table with the name of a PRAGMA's function broke a dump](bug-table-named-like-a-pragma-breaks-a-dump.md)
- [A table named `pragma_…` failed an import](bug-table-named-pragma-fails-an-import.md)
- [A team crashes computes with one database after another](bug-team-crashes-one-compute-after-another.md)
- [A temporary table was refused though it hid no real one](bug-temporary-table-is-refused-though-it-hides-nothing.md)
- [A temporary table vanished, and writes reached the real one](bug-temporary-table-vanishes.md)
- [A temporary table that its request used still vanished](bug-temporary-table-with-an-index-still-vanishes.md)
- [A token outlived its group](bug-token-outlives-its-group.md)
- [A token outlived its maker after a rotation](bug-token-outlives-its-maker-after-a-rotation.md)
- [New tokens were refused early in an outage of the store](bug-tokens-are-refused-early-in-a-store-outage.md)
- [The trash expired during a rebuild's hold](bug-trash-expires-during-a-hold.md)
- [Turso's sync failed on virtual tables, with no cause named](bug-turso-sync-cannot-follow-virtual-tables.md)
- [Two old log disks hide a commit from just before a power cut](bug-two-old-disks-in-a-power-cut.md)
- [Two writers after `nodes go-on`](bug-two-writers-after-go-on.md)
- [The systemd unit named machines by their short host names](bug-unit-names-machines-by-short-host-names.md)
- [An unpushed write landed in another column](bug-unpushed-write-lands-in-another-column.md)
- [Unread diffs filled a gateway's memory](bug-unread-diffs-fill-a-gateways-memory.md)
- [An upgrade stopped a drizzle-kit migration](bug-upgrade-stops-a-drizzle-migration.md)
- [An upload that was abandoned before the first head stayed](bug-upload-abandoned-before-the-first-head.md)
- [An upload dropped the expiry](bug-upload-drops-the-expiry.md)
- [An upload filled a database beyond its token's reach](bug-upload-fills-a-renamed-database.md)
- [An upload that was put back after a restore stayed damaged](bug-upload-put-back-after-a-restore-stays-damaged.md)
- [Uploads by age stopped after the clock was set back](bug-uploads-stop-after-the-clock-is-set-back.md)
- [Usage counted a request twice that Tidewell ran again](bug-usage-counts-a-request-that-ran-again-twice.md)
- [Usage counted the hour after its end](bug-usage-counts-the-hour-after-its-end.md)
- [One team's usage was given for another's](bug-usage-of-one-team-is-given-for-another.md)
- [A VACUUM didn't get past a failed checkpoint](bug-vacuum-does-not-pass-a-failed-checkpoint.md)
- [A VACUUM made a push delete the wrong row](bug-vacuum-makes-a-push-delete-the-wrong-row.md)
- [A vacuumed libSQL file was called damaged](bug-vacuumed-libsql-file-is-called-damaged.md)
- [A revoked token was called valid](bug-validate-passes-a-revoked-token.md)
- [A versioned SeaweedFS bucket was refused](bug-versioned-seaweedfs-is-refused.md)
- [Wakes go back to the lost leader](bug-wakes-go-back-to-the-lost-leader.md)
- [A warming returned before the disk had it](bug-warm-returns-before-the-disk-has-it.md)
- [A warming starved beside cold reads](bug-warming-starves-beside-cold-reads.md)
- [`\w` stores other text than in sqlean](bug-word-class-differs-from-sqlean.md)
- [A write committed alone after a `ROLLBACK` or `COMMIT` statement](bug-write-commits-alone-after-a-rollback-statement.md)
- [Writes vanished after a replica's failed BEGIN](bug-writes-vanish-after-a-replicas-failed-begin.md)
- [A zone is lost soon after another returns](bug-zone-lost-after-another-returns.md)
- [One zone's loss takes all three copies](bug-zone-takes-all-three-copies.md)
- [The episode of lost zones asked for commits through the zone that it had cut off](bug-zones-probe-asks-a-cut-off-gateway.md)
