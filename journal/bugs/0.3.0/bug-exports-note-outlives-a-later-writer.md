# An export's note outlived a later writer

An independent tester found it. An export had [noted its SQLite](bug-stored-default-converts-other-columns.md) in its header. SQLite 3.40 then added a column with `TEXT DEFAULT 0.00`, and the import read `'0.0'` where the file gave `'0.00'`.

**Cause.** SQLite keeps the header's reserved bytes, and the import believed the note whoever had written since.

**Fix.** The note holds the file's change counter, and counts only while that is unchanged. SQLite raises the counter whenever it records its own version.

**Cost.** Once an older SQLite has written such an export, its import is refused if it still has the table whose default couldn't be stored. The refusal names the cure.

**Test.** `added_columns::an_exports_note_ends_when_another_sqlite_writes_the_file`, among the tests of transfers.
