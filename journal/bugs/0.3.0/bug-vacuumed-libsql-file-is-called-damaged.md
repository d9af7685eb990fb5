# A vacuumed libSQL file was called damaged

An independent tester found it. So was a file whose vector index had the parentheses that Django writes.

**Cause.** libSQL's `VACUUM` repeats a row of its table of settings, and the import enforced the key of a table that it would drop. An index that it couldn't parse was compared with its table, though libSQL leaves its tree empty.

**Fix.** Only the pages of a discarded tree are checked, and a dump's rows for that table are skipped. Outer parentheses are accepted. Any other index on the function is left out, with a note.

**Cost.** None.

**Test.** `what_libsql_keeps_of_a_vector_index_is_never_called_damage`, in the tests of transfers.
