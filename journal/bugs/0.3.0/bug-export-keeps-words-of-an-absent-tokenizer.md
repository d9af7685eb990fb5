# An export kept the deleted words of an index whose tokenizer is absent

An independent tester found it, with an imported FTS4 table of `tokenize=icu` whose rows were deleted before the import.

**Cause.** `remove_remnants` passed over an index that it couldn't open, since nothing was deleted from it here.

**Fix.** A merge doesn't tokenize. So the export copies the index's shadow rows into a twin with the default tokenizer, merges that, and copies them back.

**Cost.** Two copies of such an index in the export's spool.

**Test.** `an_index_whose_tokenizer_is_absent_keeps_no_deleted_word`, in `tidewell-transfer`.
