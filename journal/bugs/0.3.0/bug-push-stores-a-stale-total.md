# A push stored a stale total past the check of triggers

An independent tester overwrote another client's part of a total in four ways.

**Cause.** A column named `current_balance` passed for a clock, and no value was compared beside a clock. The effect of a change whose row was gone passed for a direct write. And a change that used a column which the same push added counted as no cause.

**Fix.** [The check](../../decisions/clients/pushes.md#triggers) finds volatile columns by experiment, refuses strays, and begins again after each change of schema. It now also covers tables without rowids, a `DELETE` with no `WHERE`, the triggers of direct writes, and the edges of pieces.

**Cost.** A direct update of a total is refused beside a change whose trigger could have made it, and didn't.

**Test.** `a_total_is_compared_beside_a_column_that_holds_the_time`, `an_effect_that_a_trigger_had_only_in_the_copy_is_no_direct_write`, and the three `effects_are_checked_…`.
