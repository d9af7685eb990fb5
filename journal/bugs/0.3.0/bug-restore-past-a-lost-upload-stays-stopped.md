# Commits stopped again after a restore past a lost upload

An independent tester found it. After the restore that the refusal advised, commits gave `DAMAGED` for up to two minutes, for an object that never existed.

**Cause.** The head's log named made-up objects for the lost blocks, and the next look found them missing. The restore's checkpoint, which would have ended that, was waiting out its pause after damage.

**Fix.** The log [names the upload itself](bug-upload-put-back-after-a-restore-stays-damaged.md), so every object of a head exists.

**Cost.** None of its own.

**Test.** The scene `no_commit_is_refused_after_a_late_restore_past_a_lost_upload`, which fails with the made-up objects.
