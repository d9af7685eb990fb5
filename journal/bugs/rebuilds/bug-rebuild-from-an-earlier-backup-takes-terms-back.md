# A rebuild from an earlier catalog's backup took terms back

An independent test of the operator's tools found it.

**It showed** as a term that went back, and commits that were acknowledged but never uploaded.

**Cause.** A rebuild added one leap to the backup's terms and versions. From an earlier era's backup, that is where the lost era began.

**Fix.** They now rise to at least twice the era times the leap. Once would leave less than a leap above the old terms, and log nodes would then drop the
records that they keep for a second rebuild.

**Cost.** None.

**Test.** `catalog_recovery::damaged_backups::a_rebuild_from_an_earlier_catalogs_backup_passes_the_lost_ones_terms`.
