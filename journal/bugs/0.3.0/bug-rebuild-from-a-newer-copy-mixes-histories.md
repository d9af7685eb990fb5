# A second recovery put a commit on another history's head

An independent tester found it.

**It showed** after a recovery from Monday's copy of the bucket, some writes, and a recovery from Tuesday's. A database had a payment for an order that it lacked, and the report was silent.

**Cause.** The rebuild took a lineage's first record that was left for the place where it had forked, and joined it to any head that ended just before. The earlier ones had been uploaded to the other bucket, and trimmed.

**Fix.** A lineage that neither the row nor the last head is of is a *stranger*. Its records are followed only if all of these hold:

- The notes are complete, and show no trim under any lineage after the last known one before it. So it has all its records, and so has any lineage in between. A record at position 1 needs no such proof.
- It is the only stranger with records. So it began on a known lineage.
- Its first record comes after the head.

Otherwise they are left out and kept, and the database is reported. The same test applies when a later rebuild looks back for missed commits.

Giving each record its predecessor's term would allow a few more joins. But it changes the records and the row, and old records would need this rule anyway.

**Cost.** Some commits that would have fitted are reported as lost. That takes a store which lacks a whole rebuild, or a rebuild that missed them, and also incomplete notes, a later trim or a second stranger.

**Test.** The scene `old_buckets::a_commit_is_not_put_on_another_historys_head`.
