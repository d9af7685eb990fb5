# Bugs that were worked on for 0.3.0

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
