# A rebuild couldn't name the deletions, renames and branches that it undid

[The journal](../../decisions/catalog/rebuild-fails-closed.md) had it first, and an independent tester showed it for a swap of names.

**It showed** after a recovery from an old copy of the bucket. The report gave only the backup's end, and `--keep-tokens` brought a deleted database's token back.

**Cause.** The log nodes noted that there had been a change, and not to what.

**Fix.** The leader's note now also has each database's id and the kind of decision, in the ring that holds the notes of uploads. A rebuild names those that its backup lacks, and revokes a deleted database's tokens for good. A deletion whose note is overwritten raises the mark of revocations, so that a backup which lacks it has every token revoked.

Noting whole commands, to do them again, was rejected. An erased database's name would stay on the log disks, and an old copy is often restored just to undo a deletion.

**Left.** Where the log disks are lost too, two histories that differ only in such a decision leave the same bytes, so no fix exists. The hold and the report's time remain for that, and for notes that are overwritten.

**Cost.** 64 bytes in a note that was written anyway. It waits for version 8. Refused commands were noted too, [until that hid a deletion](../0.3.0/bug-refused-undelete-hides-a-deletion.md).

**Tests.** The scenes `holds::the_report_names_the_changes_that_the_backup_lacks` and `old_buckets::keeping_tokens_brings_back_no_deleted_databases`. `old_buckets::nor_does_it_where_only_the_bucket_is_left` is expected to fail.
