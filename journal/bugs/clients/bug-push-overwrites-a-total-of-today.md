# A push overwrote a total of today

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent tester lost another client's part of a total whose trigger had a condition on `date('now')`.

**Cause.** Any column that differed at a later clock counted as volatile, and wasn't compared. Today's total differs tomorrow.

**Fix.** A column is volatile only if it keeps changing: in each of the next two seconds, or among clocks over 136 years ahead. A period's total has come to rest by then.

**Cost.** Up to three more rehearsals. A value that the clock changes just once, such as an "overdue" flag, gets a push refused if it changed since the write.

**Still open.** A total that never rests, such as a sum of durations up to now or one by the hour of the day, passes for a time. No check can tell. Under `n = n + unixepoch() - new.began`, another client added 2. One `pyturso` copy pulled and wrote, and one wrote 2 s later without pulling. Both sent the same changes and mark to the same rows.

**Tests.** `a_total_of_a_period_is_compared`. `a_total_that_changes_with_every_tick_of_the_clock_is_compared` is expected to fail.
