# `VACUUM` freed no space

An independent test of storage emptied and vacuumed a database of 40 MB. It went on storing 40 MB, and being charged for it, after its history had expired.

**Cause.** Only the size of the records called for a checkpoint, and these were tiny. So the old snapshot stayed the present one.

**Fix.** A database that has lost a quarter of its snapshot's pages, and at least 1 MiB, gets a checkpoint, awake or at rest.

**Cost.** One checkpoint for each such shrinking.

**Test.** `vacuum_frees_the_space_of_deleted_rows`.
