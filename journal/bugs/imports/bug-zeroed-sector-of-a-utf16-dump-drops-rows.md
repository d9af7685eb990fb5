# A zeroed sector of a UTF-16 dump dropped rows

A tester of the fixes to the command line found it. A UTF-16 dump with 512 zero bytes, from inside one string to inside another, was
imported with status 0 and 98 of its 100 rows.

**Cause.** The fix that let strings keep their NULs looked for 512 of them after decoding, where such a sector is only 256.

**Fix.** In UTF-16 the bound is 255, which also covers a hole that starts in the middle of a character. A search of the raw bytes would
have run ahead of the statements, and could not have named the line.

**Cost.** A UTF-16 dump can't hold a string with 255 NULs in a row.

**Test.** `a_sector_of_zeros_is_refused_in_utf16_too`.
