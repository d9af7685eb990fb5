# A missing volume stopped uploads when its history expired

An independent test of storage removed a volume of a ledger. Once its history left the window, no head could be made, and suspends and exports gave `DAMAGED`.

**Cause.** Every head first read each volume that had begun to expire, and failed with it. So did every sweep.

**Fix.** A head that can't read a volume expires nothing, and logs the damage. Once all of the volume has expired, and no pin or reader is at or before it, it is dropped unread, and a later sweep finds its objects. Until then a sweep deletes only spent uploads.

**Cost.** A pin at or before such a volume holds all later history too, and the database is visited again after each grace time.

**Test.** `history_whose_volume_is_missing_expires_and_uploads_go_on`.
