# An imported Django database got blobs for its hashes

An independent tester found it. A column that `SHA256` generates had text in old rows and blobs in new ones, so look-ups missed rows.

**Cause.** Django defines `MD5` and the `SHA` functions to give text, and the server's give blobs. The backend wraps only the SQL that it writes itself.

**Fix.** An import refuses a schema that is spelt as Django's and calls one of them bare. The error says how to change a dump.

**Not taken.** A setting for each database that makes the functions give text would need a new stored format, and every reader of a copy would have to know it.

**Cost.** A database that already has this fault comes back [only from a file that this release has exported](bug-own-export-is-refused-for-djangos-hashes.md). Its dump, or an earlier export, must be changed first.

**Test.** `a_schema_that_counts_on_djangos_hashes_is_refused`.
