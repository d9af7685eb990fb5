# A suspend gives up on a slow store (open)

`a_suspend_waits_for_a_survey_that_outlasts_the_hold_time` failed in one whole check of three. Side by side, it failed 6 of 14 runs, and none of 14 on 0.4.0. The suspend gets 503 although the store is only slow. Nothing is lost.

**Cause.** It is not known. A gateway waits past its hold time only while `is_working` on the page server says so, or the head has changed. The page server logged no warning.

| tried in `is_working` | failures |
| --- | --- |
| count a running check of seals as work, while the store's bytes move | 13 of 28 |
| also compare a check's bytes with those at the previous question | 11 of 28 |
| count any bytes since the previous question, whatever the work | 5 of 20 |

None was kept. Next, log which of its conditions gives false, and whether the gateway gets its answer in time.
