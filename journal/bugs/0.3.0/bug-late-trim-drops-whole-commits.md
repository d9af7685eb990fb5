# A late trim made a second recovery drop whole commits

An independent tester found it, in [the rule for strangers](bug-rebuild-from-a-newer-copy-mixes-histories.md).

**It showed** when a log node was down during an upload, and came back with a rebuild. A recovery from a copy of the bucket then left out every commit since that rebuild, though three log nodes had each, and the copy had their base.

**Cause.** The late node trimmed old records, but its note had the lineage of the rebuilt row. So the new lineage counted as trimmed.

**Fix.** A note has the latest lineage among the head's writer and the segments that lose records. So a late trim leaves the note that a timely one would have. A lineage that loses a record is still reached by a note, which is all that the rule for strangers needs.

Two simpler ways are unsafe. Comparing positions brings back the mixed histories. Going by the dropped records alone would hide an upload of old records after a rebuild: the note would say nothing to the rebuilt row, and the loss of that head would go unreported.

**Cost.** None. A late trim under a head that was rewritten after the rebuild still counts against the new lineage, and the report then names the database.

**Test.** The scene `old_buckets::a_late_trim_of_old_records_casts_no_doubt_on_the_commits_after_a_rebuild`.
