# The repair of large records never ended

Found by an independent test of the log and the catalog.

**How it showed.** A new disk had to copy 24 records of 8 MB over 200 Mbit/s. After a minute it had received 1,391 MB, and 15 databases were still short.

**Cause.** A fetch was given up after a fixed 3 s, and its answer dropped when it came. Each retry queued behind those answers.

**Fix.** A fetch waits for as long as its link brings bytes.

**Cost.** A fetch from a hung disk waits until the other fetches from that node have ended.

**Test.** The scene `slow_logs::a_repair_waits_for_a_record_that_is_still_arriving`.
