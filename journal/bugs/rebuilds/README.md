# Rebuilds and backups of the catalog

- [A recovery's options gave up late log nodes in the next one](bug-a-recoverys-options-act-again.md)
- [A cluster that was started on a drill's bucket served the drill's data](bug-cluster-on-a-drills-bucket-is-not-refused.md)
- [A damaged backup brought revoked tokens back](bug-damaged-backup-brings-revoked-tokens-back.md)
- [A damaged piece of the backup erased live databases](bug-damaged-backup-piece-erases-live-databases.md)
- [A damaged piece of the backup undid a deletion](bug-damaged-backup-piece-undoes-a-deletion.md)
- [After a rebuild, a page server's drain never ends](bug-drain-never-ends-after-a-rebuild.md)
- [A drill didn't report a branch that lacked an ancestor's pack](bug-drill-misses-a-branchs-pack.md)
- [A drill of a cluster with three zones never served](bug-drill-of-a-cluster-with-zones-never-serves.md)
- [A follower missed a second recovery](bug-follower-misses-a-second-recovery.md)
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
- [A rebuild forgot usage of any age](bug-rebuild-forgets-usage-of-any-age.md)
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
- [A rebuild served an older state, unreported, if the store had lost a head that the backup lacked](bug-rebuild-misses-a-lost-head-that-the-backup-lacks.md)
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
- [A rebuild waited for log nodes that had been retired](bug-rebuild-waits-for-retired-log-nodes.md)
- [A rebuild whose store lacked the last era gave out its terms again](bug-rebuild-without-a-backup-takes-terms-back.md)
- [`--rebuild-without` stayed in force](bug-rebuild-without-stays-in-force.md)
- [The recovery drill failed as written](bug-recovery-drill-fails-as-written.md)
- [A rehearsal of a rebuild on copied disks took the real bucket](bug-rehearsal-on-copied-disks-takes-the-bucket.md)
- [Log nodes that had been removed stopped a rebuild](bug-removed-log-nodes-stop-a-rebuild.md)
- [A revocation after a rebuild missed tokens](bug-revocation-after-a-rebuild-misses-tokens.md)
- [After a rebuild on an old copy of the bucket, a revocation ended nothing](bug-revocation-misses-tokens-after-an-old-copy.md)
- [A second rebuild made a database unreadable](bug-second-rebuild-makes-a-database-unreadable.md)
- [A second rebuild recovered too little](bug-second-rebuild-recovers-too-little.md)
- [An unfinished backup made a rebuild drop new databases](bug-unfinished-backup-drops-new-databases.md)
