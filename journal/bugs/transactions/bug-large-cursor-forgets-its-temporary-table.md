# A large cursor forgot its temporary table

An independent test of the command line and outside reports found it. After a suspend, the stream went on without the batch's PRAGMA and temporary
table, and emptied the permanent one.

**Cause.** The baton of a cursor of over 16 MiB held the state from before its batch.

**Fix.** The engine hands over the stream's state with the first entries, [when only queries are left](bug-dropped-cursor-commits-half-its-batch.md).

**Test.** `failed_requests::cursors::a_large_cursors_baton_describes_the_stream_after_its_batch`.
