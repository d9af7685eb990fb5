# Replaced log disks take the notes of uploads along (open)

An independent tester found it. Once log disks have been replaced, a rebuild from an old bucket may not name a database that has lost commits.

**Cause.** Log nodes [hand on](bug-replaced-log-disks-take-their-notes-along.md) their notes of decisions, but not of uploads.

No fix has been tried. They could hand on both.

**Test.** `known-issues/drained_log_disks_take_the_notes_of_uploads_along.py` is expected to fail.
