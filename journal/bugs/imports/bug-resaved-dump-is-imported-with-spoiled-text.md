# A dump that an editor had saved as Windows-1252 was imported with spoiled text

A tester of the fixes to the command line found it, from a test whose input had been changed. The import gave status 0 and a note, and
`café` then read as `caf�`.

**Cause.** The [fix for stored Latin-1](bug-sqlite3-dump-with-latin1-is-refused.md) took a dump's first line for proof that no editor had
touched it.

**Fix.** An editor converts every string, so the other strings are the evidence. Stray bytes are kept only if at least half of the strings
that aren't ASCII are UTF-8. One isn't enough, since `ß“` in Windows-1252 is UTF-8 by chance. That is judged before the dump's `COMMIT`,
and such bytes outside its transaction are refused at once, so a refused dump leaves nothing.

**Cost.** A true dump whose text is mostly not UTF-8 is refused, since an editor can produce the very same bytes. The error names both
causes, and what to do for each. In turn, a Latin-1 string that was pasted into a UTF-8 dump can't be told from a stored one, and is
kept with the note.

**Test.** `a_dump_that_was_saved_in_another_encoding_is_refused_whole`. `a_sql_dump_loads_however_it_was_saved_or_not_at_all` has its
original Latin-1 case again.
