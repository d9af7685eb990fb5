# An upload that was put back after a restore stayed damaged

An independent tester found it, while trying to break a fix. After a restore or `VACUUM` past a large transaction's lost upload, putting that back no longer mended its position.

**Cause.** The [way past a lost upload](bug-commits-go-on-over-a-lost-large-upload.md) pointed its position at an object that never existed, and the rest of the upload was swept.

**Fix.** The log's pointer names the upload's own manifest. A sweep spares each upload that a kept epoch names, and all uploads while damage hides the ledger or a pointer.
Branches and copies at such a position copy its pages, since an upload can't be lent. A check reads the upload with the rest of the history.

**Cost.** What is left of the upload stays until its history expires, and doesn't count in `stored_bytes`. A sweep that finds uploads reads each pointer in the history, and only damage makes those.

**Tests.** The scenes `an_upload_that_is_put_back_after_a_restore_mends_its_position`, its twin for a manifest, and `what_is_left_of_a_lost_upload_expires_with_its_history`.
