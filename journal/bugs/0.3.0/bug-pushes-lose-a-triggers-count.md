# Two pushes lost a trigger's count

An independent tester pushed a sale from each of two copies. A trigger's total, or its log, kept only the second.

**Cause.** The server stored effects that a copy had worked out from stale rows.

**Fix.** Effects [must equal the server's](../../decisions/clients/pushes.md#triggers), so the second push is refused.

**Cost.** That copy must start afresh, since a pull replays its stale effects.

**Test.** `effects_that_a_copy_worked_out_from_stale_rows_are_refused` and `a_stale_total_is_refused_if_its_trigger_reads_the_clock_too`.
