# A drain failed a long restore

An independent tester found it, once restores had begun to read what they bring back. A page server was drained 55 s into one, which then got 503 and blamed the store.

**Cause.** The compute took a rehearsal for stuck unless its count of reads passed the highest so far. The next page server counts from 0.

**Fix.** Any rise of the count is progress. It costs nothing, but the new server still reads everything again.

**Test.** The scene `a_long_restore_outlasts_a_drain_of_its_page_server`.
