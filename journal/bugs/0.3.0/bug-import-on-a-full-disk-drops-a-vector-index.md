# An import on a full disk dropped a vector index

An independent tester found it. The gateway had room for the file, but not for the index's scratch files. The import succeeded without the index.

**Cause.** Every failure but `UNAVAILABLE` became a note.

**Fix.** A shortage of disk, memory or time fails the import or export with 503.

**Cost.** None.

**Test.** `a_shortage_fails_an_import_and_leaves_out_no_vector_index`, in the tests of transfers.
