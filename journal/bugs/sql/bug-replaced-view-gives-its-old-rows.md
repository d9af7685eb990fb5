# A view of constants outlived its replacement

An independent test of the SQL engine found it. New streams got a view's old rows after it was replaced, and after it was dropped.

**Cause.** A program that reads no table never checks the schema's version. The connection that made the change knew the new schema, so it
had no reason to forget its programs.

**Fix.** A connection forgets its programs at any statement that may change the schema, and again when that may have been rolled back.

**Cost.** Statements are prepared again after `ANALYZE`, `VACUUM` and a PRAGMA that writes.

**Test.** `reuse::a_view_of_constants_follows_the_schema`, in the engine's tests.
