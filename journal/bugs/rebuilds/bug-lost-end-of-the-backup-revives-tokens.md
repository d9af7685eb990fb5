# A rebuild without the end of the backup brought revoked tokens back

An independent test of the operator's tools found it.

**It showed** when the bucket was put back to an older copy, or had lost the backup's last piece. After the rebuild a revoked token wrote, and the report had no finding.

**Cause.** A gap showed only by later pieces, or by a later era. A backup that had lost its end looked like one that was a second behind.

**Fix.** Once the backup has a revocation, and before it answers, the gateway has log nodes on up to three machines note how far the backup reaches, in their file `revoked`. A backup that ends before any such note has a gap, so every token is revoked, and the report says why.

Heartbeats could have carried the backup's reach, but a revocation would be acknowledged before they did, and any lost piece would then cost every token.

**Not done.** A revocation doesn't fail if too few log nodes answer, since it is in force and backed up: the gateway logs that. A note isn't copied to new log nodes. A lost end that held no revocation is still taken for a backup that was behind, so its deletions, teams and settings are undone with no finding.

**Cost.** A revocation waits for a synced write on two log nodes, or 4 s if they are silent. One new stored format, `TWrv`.

**Tests.** `catalog_recovery::old_copies::a_databases_tokens_stay_revoked_without_the_backups_last_piece`, its twin for teams, and `a_backup_that_has_every_revocation_and_erasure_is_not_doubted`.
Two are expected to fail: `a_revocation_while_the_log_nodes_are_down_outlives_its_backup` and `a_deletion_a_team_and_a_setting_that_are_lost_with_the_backups_end_are_reported`. None shows the case of replaced log nodes.

**Since.** What was open above is closed by [one kind of note](../../decisions/catalog/one-kind-of-note.md) and [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md), and no test of it is expected to fail any more.
