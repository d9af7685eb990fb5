# An imported Django database got blobs for its hashes

An independent tester found it. A column that `SHA256` generates had text in old rows and blobs in new ones, so look-ups missed rows.

**Cause.** Django defines `MD5` and the `SHA` functions to give text, and the server's give blobs. The backend wraps only the SQL that it writes itself.

**Fix.** An import refuses a schema that is spelt as Django's and calls one of them bare. The error says how to change a dump.

**Not taken.** A setting for each database that makes the functions give text would need a new stored format, and every reader of a copy would have to know it.

**Cost.** A file doesn't say that Tidewell exported it. So the export of a database that was imported with this fault is refused too, until its dump has been changed.

**Test.** `a_schema_that_counts_on_djangos_hashes_is_refused`.
