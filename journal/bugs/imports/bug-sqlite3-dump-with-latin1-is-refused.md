# A dump with one Latin-1 value was refused

Found by an independent test of the command line and outside reports. The error advised iconv, which would have spoiled the other rows.

**Cause.** Lines were read as UTF-8, but sqlite3 writes stored bytes as they are.

**Fix.** In a text that opens as sqlite3's dumps do, such a string becomes a cast of its bytes, with a note. Any other text is still refused, since there an editor is the likely cause.

**Cost.** At first this also let in a dump that an editor had saved as Latin-1. [That is refused again](bug-resaved-dump-is-imported-with-spoiled-text.md).

**Test.** `strings_keep_a_nul_and_bytes_that_are_not_utf8`.
