# The last readers of a crowd ran out of memory

`readers_that_scan_or_sort_are_all_answered` got `SQLITE_NOMEM` once, on a loaded machine.

**Cause.** Readers queue only while there are 32. That suits 768 MiB, but the test's database has 128, so its last 31 sorts ran together. On an idle machine each ends within its turn, and under load they overlap.

**Fix.** The size of a crowd follows the limit. It is still 32 for a compute.

**Test.** `crowds::the_last_of_a_crowd_are_answered_though_their_sorts_overlap` makes the sorts slow, and failed with that error.
