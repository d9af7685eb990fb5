# A commit that waited was dated before its wait

An independent test of storage saw a table empty 6 s after the `committed_at` of the commit that filled it, so a branch of a time in between held rows that nobody could yet see.

**Cause.** The record got its time before it was encoded, uploaded and admitted to the log.

**Fix.** Encoding is now in two steps. `UndatedRecord` has the compressed body, and gets its time in `Turn::queue`, for commits and restores alike.

**Cost.** The last copy and checksum of a record run on the request's thread, which for the largest takes some tens of ms.

**Test.** `a_commit_that_waits_for_its_upload_is_dated_after_the_reads_that_missed_it`.
