# An export keeps the deleted words of an index whose tokenizer is absent (open)

An independent tester found it, with an imported FTS4 table of `tokenize=icu` whose rows were deleted before the import.

**Cause.** `remove_remnants` passes over an index that it can't open, since nothing was deleted from it here.

No fix has been tried. A merge doesn't tokenize, so the export could copy the index's shadow rows into a twin with a built-in tokenizer, merge that, and copy them back.

**Test.** The expected failure `an_index_whose_tokenizer_is_absent_keeps_no_deleted_word`.
