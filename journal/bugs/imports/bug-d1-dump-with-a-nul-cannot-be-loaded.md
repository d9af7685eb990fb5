# A D1 dump with a NUL in a value could not be loaded

Found by an independent test of the command line and outside reports. It failed with "unrecognized token".

**Cause.** D1 writes the NUL as it is, and SQLite's parser stops there.

**Fix.** Such a string becomes a call of `unistr`, which unlike a cast gives the same text in a UTF-16 database.

**Cost.** None.

**Test.** `strings_keep_a_nul_and_bytes_that_are_not_utf8`.
