# Pages, uploads and the store

- [A proxy's 404 was taken for damage](bug-a-proxys-404-is-taken-for-damage.md)
- [An awake writer waited for the store after its neighbours woke](bug-awake-writer-waits-for-the-store.md)
- [A branch committed on a loss that another page server knew of](bug-branch-commits-on-a-loss-that-another-server-knows.md)
- [A branch whose gateway died held all of its parent](bug-branch-of-a-dead-gateway-holds-all-of-its-parent.md)
- [Branches made at once passed a page server's budget](bug-branches-pass-the-page-servers-budget.md)
- [A database that recorded a head during every listing was never swept](bug-busy-database-is-never-swept.md)
- [Five routes let a cache hide damage under a commit](bug-caches-hide-damage-under-commits.md)
- [A damaged ledger and a branch kept an idle database busy](bug-carried-ledger-keeps-an-idle-database-busy.md)
- [Cold writers pushed a page server past its budget](bug-cold-writers-push-a-page-server-past-its-budget.md)
- [Commits that compress well filled a page server's memory](bug-compressible-commits-fill-a-page-server.md)
- [A copy of a mended upload crashed a node](bug-copy-of-a-mended-upload-crashes-a-node.md)
- [A copy of a past position took damage that an export had found](bug-copy-takes-damage-that-an-export-has-found.md)
- [A cut upload emptied an object on SeaweedFS](bug-cut-put-empties-an-object-on-seaweedfs.md)
- [A damaged block filled the store](bug-damaged-block-fills-the-store.md)
- [A damaged ledger in a head stopped that database's uploads](bug-damaged-ledger-stops-its-uploads.md)
- [A dead connection to the store held up every call but a read](bug-dead-connections-hold-up-all-but-reads.md)
- [Uploads that kept failing passed for progress](bug-failing-uploads-pass-for-progress.md)
- [The first `VACUUM` read garbled free pages](bug-first-vacuum-reads-garbled-free-pages.md)
- [Half of a cold writer's backlog gathered no leaves](bug-half-of-a-backlog-gathers-no-leaves.md)
- [A database that an old copy of the bucket lacks still takes commits](bug-headless-database-takes-commits.md)
- [A database without its head waited for log disks that were given up](bug-headless-database-waits-for-given-up-log-nodes.md)
- [A hung cache disk stopped reads](bug-hung-cache-disk-stops-reads.md)
- [A hung large upload outlasted its 20 s beside other transfers](bug-hung-large-upload-outlasts-its-limit.md)
- [One database's hung reads kept other cold writers waiting](bug-hung-reads-take-all-room.md)
- [Hung uploads excused each other](bug-hung-uploads-excuse-each-other.md)
- [Uploads that hung raised no alert](bug-hung-uploads-raise-no-alert.md)
- [Another large transaction's manifest passed for the right one](bug-large-manifest-of-another-transaction-is-taken.md)
- [Checkpoints took a page server past a small budget](bug-large-update-passes-a-page-servers-budget.md)
- [A leader that was cut from the store kept leading](bug-leader-cut-from-the-store-keeps-leading.md)
- [A list of twenty rows was taken for a scan](bug-list-is-taken-for-a-scan.md)
- [A lone batch opened groups for a backlog that wasn't there](bug-lone-batch-opens-groups-for-a-backlog.md)
- [A lone late read stayed on a slow page server](bug-lone-late-read-stays-on-its-page-server.md)
- [Looks at footholds slowed a storm, and hid in its baseline](bug-looks-at-footholds-slow-a-storm.md)
- [A lost large upload stopped all uploads](bug-lost-large-upload-stops-uploads.md)
- [A session's many guesses lost their maps](bug-many-guesses-lose-their-maps.md)
- [A fill began again and again in a full cache](bug-missed-leaves-cost-more-now-and-then.md)
- [A missing volume stopped uploads when its history expired](bug-missing-history-stops-uploads-when-it-expires.md)
- [Missing signposts failed every copy](bug-missing-signposts-fail-copies.md)
- [A new cluster refused a store with short listing pages](bug-new-cluster-refuses-a-short-listing-page.md)
- [A node that missed a move uploaded to the old bucket](bug-node-that-misses-a-move-uploads-to-the-old-bucket.md)
- [One bad read kept a large transaction from becoming a record](bug-one-bad-read-ends-an-unpacking.md)
- [One bit of the ledger made a restore permanent](bug-one-bit-of-the-ledger-bars-an-undo.md)
- [One damaged database took all of a page server's memory for records](bug-one-damaged-database-stops-its-neighbours.md)
- [One hung request failed a transaction, or held up uploads](bug-one-hung-request-fails-a-transaction-or-holds-up-uploads.md)
- [One update crashed every page server that was given its database](bug-one-update-crashes-every-page-server.md)
- [An outline hid a garbled block from a commit](bug-outline-hides-a-garbled-block.md)
- [Values that were overwritten with zeros stayed in the store](bug-overwritten-pages-stay-stored.md)
- [A flipped bit in a spool was stored](bug-page-server-scratch-damage-is-stored.md)
- [A proxy's page was taken for a damaged object](bug-proxy-page-is-called-damage.md)
- [Branches of a busy database waited for one check each](bug-queued-branches-each-check-their-source.md)
- [A restore left a stale hot set](bug-restore-leaves-a-stale-hot-set.md)
- [A restore to damaged history stopped every later upload](bug-restore-to-damaged-history-stops-uploads.md)
- [A restored branch gave back packs that it used](bug-restored-branch-gives-back-packs-that-it-uses.md)
- [Scans put off the check of seals](bug-scans-put-off-the-check-of-seals.md)
- [A second restore to one position skipped its rehearsal](bug-second-restore-skips-its-rehearsal.md)
- [A commit to a leaf that was read alone went with the tier](bug-single-leaves-are-not-saved.md)
- [A restore was refused if its rehearsal took over 25 s](bug-slow-rehearsal-refuses-a-restore.md)
- [A slow store behind deep buffers counted as stalled](bug-slow-store-behind-buffers-counts-as-stalled.md)
- [Behind a slow store, changes of settings kept getting `OUTCOME_UNKNOWN`](bug-slow-store-fails-changes-of-settings.md)
- [On a slow store, wakes left sound page servers](bug-slow-store-moves-lone-reads.md)
- [A slow store never got a large checkpoint](bug-slow-store-never-gets-a-checkpoint.md)
- [A slow store had large commits refused](bug-slow-store-refuses-large-commits.md)
- [A slow store stopped pledges](bug-slow-store-stops-catalog-pledges.md)
- [Slow wakes of large databases passed a page server's budget](bug-slow-wakes-pass-the-page-servers-budget.md)
- [A slow writer never got the disk cache](bug-slow-writer-never-gets-the-disk-cache.md)
- [A very small page server couldn't serve a wake while uploads failed](bug-small-page-server-cannot-replay-without-uploads.md)
- [A stalled scratch disk hung a compute's writer, and a page server's checkpoints](bug-stalled-scratch-disk-hangs.md)
- [A restore whose reads hung wasn't refused](bug-stuck-restore-is-not-refused.md)
- [A suspend gave up on a slow store](bug-suspend-gives-up-on-a-slow-store.md)
- [A suspend waited for a page server that couldn't read the head](bug-suspend-waits-for-an-unreadable-head.md)
- [Under systemd, nodes never saw new keys for the store](bug-systemd-unit-never-sees-new-store-keys.md)
- [A proxy's 200 passed for a finished upload](bug-unfinished-upload-counts-as-complete.md)
- [A commit was lost below an upper page that left the wake set](bug-upper-page-leaves-the-wake-set-unchecked.md)
- [Wakes of small heads filled a page server's memory](bug-wakes-of-small-heads-fill-a-page-server.md)
- [One commit after a failed checkpoint kept a restore from getting past the damage](bug-write-after-damage-wedges-a-restore.md)
