# A dump with an early NUL was called encrypted

Found by an independent test of the command line and outside reports. The import said that the file was no SQLite database, and named no line.

**Cause.** Any NUL in the first 512 bytes meant that a file was not text.

**Fix.** Up to half may be NULs. UTF-16 with no mark is now named as such.

**Cost.** None.

**Test.** `strings_keep_a_nul_and_bytes_that_are_not_utf8`.
