# An upload that is put back after a restore stays damaged (open)

An independent tester found it, while trying to break a fix. After a restore or `VACUUM` past a large transaction's lost upload, putting that back no longer mends its position.

**Cause.** The [way past a lost upload](bug-commits-go-on-over-a-lost-large-upload.md) points its position at an object that never existed.

No fix has been tried. The pointer could name the real object, and keep the upload.

**Test.** `known-issues/upload_put_back_after_a_restore_stays_damaged.py` is expected to fail.
