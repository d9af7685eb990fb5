# A refused undelete hides a deletion from a rebuild (open)

An independent tester found it. After a rebuild from an older bucket and `--keep-tokens`, the deleted database's token worked, and the report didn't name it. So did that of a branch that was reset and then deleted.

**Cause.** Notes record refused commands too, so an undeletion seems to follow the deletion. After a reset, the deletion is noted under an id that the backup lacks.

No fix has been tried. A rebuild could name and revoke whenever its backup lacks a deletion or a reset, whatever follows.

**Test.** The known issue `refused_undelete_brings_a_deleted_databases_token_back`.
