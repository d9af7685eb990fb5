# The first `VACUUM` read garbled free pages

A tester undid a restore onto a dropped table with a flipped bit. The first `VACUUM` gave `DAMAGED`, and the second succeeded.

**Cause.** SQLite reads each page before it overwrites that, even a free one. A `VACUUM` skipped those reads only if the row noted some damage, and the first one was what found it.

**Fix.** A `VACUUM` of a database that has free pages always skips them, and commits an image of every page. One with none has read every page already, so it still logs only differences. Such a whole commit also needs only the heads to be confirmed if a page server has found the damage and the row has yet to note it. No test reaches that moment.

**Cost.** After such a `VACUUM`, local copies fetch every page, and a branch shares none with its source. That was mostly so before, since pages move.

**Test.** `the_first_vacuum_gets_past_garbled_free_pages_that_nothing_has_noticed` failed before the fix.
