# Hung reads can stop uploads (open)

The simulator found it, once other fixes had shifted a scene's timing. Every read from the store hangs, during a restore and beside a writer. On one seed of six, the uploads stopped 9 s later. The restore was refused as it should be, and commits went on in the log.

**Cause.** Not found. An upload reads its head's ledger and snapshot through the cache, so a miss would explain it.

**A wrong guess.** That the restore's new reading of blocks did it. The seed failed in the same way without that.

**Test.** Seed 1 of the scene `a_restore_whose_reads_hang_is_refused_though_uploads_go_on` is expected to fail, at that one assertion.
