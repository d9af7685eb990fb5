# A dump changed the digits of reals

An independent tester found it. A database of 15 digits came back from its own dump with 17, and a stored generated column changed.

**Cause.** The dump didn't name them, so the import guessed from its texts.

**Fix.** The dump names them in a comment, which the import prefers. The gateway learns them from an expression whose value depends on them, so it needs no new message.

**Cost.** `tidewell sql` refuses such a dump for a database with other digits.

**Test.** `dumps::a_dump_carries_what_an_export_does`.
