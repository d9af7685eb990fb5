# A suspend gave up on a slow store

`a_suspend_waits_for_a_survey_that_outlasts_the_hold_time` failed in one whole check of three. Side by side, it failed 6 of 14 runs, and none of 14 on 0.4.0. The suspend got 503 although the store was only slow. Nothing was lost.

**Cause.** A log of the page server's chores, reads and answers showed the same in all three failures that we read. A checkpoint, whose size is drawn by chance, had come before the last commit. So the suspend had seals to check: one read of 750 to 840 kB, at 60 kB/s.
A gateway waits past its hold time only while `is_working` says so, or the head has changed. That knew nothing of checks. Beside a checkpoint it asked for bytes within 3 s, and with none it said no at once.
The stand-in store sends 512 KiB at a time, so it was silent for 8.7 s. That is why three earlier tries failed, which all looked for moving bytes:

| tried in `is_working` | failures |
| --- | --- |
| count a running check of seals as work, while the store's bytes move | 13 of 28 |
| also compare a check's bytes with those at the previous question | 11 of 28 |
| count any bytes since the previous question, whatever the work | 5 of 20 |
| **count a check that a head waits for as work, as a survey is** | 0 of 60, twelve at a time on four cores. 22 of them had such a check |

We had suspected `bytes_arriving`, stale rows and late answers. None had a part.

**Fix.** The last row. The store's client already ends a read that stays silent, and the check then fails.

**Cost.** If reads hang while uploads work, a suspend gets its 503 after about 90 s, and not after one or two hold times.

**Test.** `a_suspend_waits_for_a_check_that_outlasts_the_hold_time`. The first test is unchanged.
