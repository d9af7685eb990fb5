# A false report of damage stopped a sound database

An independent tester found it, while trying to break a fix. A hand-written report of damage that named a wrong extent stopped a sound database until a `VACUUM`.

**Cause.** `confirm_piece` checked the reported extent's seal, and not that it is a piece. Only the admin can report.

**Fix.** Pieces don't overlap, and each seal says where its piece begins. So when an extent fails, the next seal in the object gives the piece that holds its first byte. If that is another piece, and sound, the report is false.
An extent in a head's root, which has no seal, or beyond an object's end counts for nothing.

Checking the extent against the head was passed over. It would also clear true reports of pieces that only history uses, which keep branches from inheriting them.

**Cost.** Confirming true damage takes two more requests, or one for each MiB up to 64 if the seals are gone too.

**Test.** The scene `a_report_of_an_extent_that_is_no_piece_stops_no_commit`.
