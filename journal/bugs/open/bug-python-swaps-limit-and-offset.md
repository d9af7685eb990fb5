# Python swapped the numbers of a `LIMIT` (open in part)

An independent tester found it. Through Python's `libsql`, a clean-up with `LIMIT 3, -1` deleted the three rows that it was to keep.

**Cause.** libSQL's driver parses each statement, and prints `LIMIT a, b` as `LIMIT a OFFSET b`.

**Fix.** The driver first sends the original text to be described. Tidewell refuses it there, to that driver alone, and says to write `OFFSET`.

A script is never described, and neither is Rust's `execute`. But `LIMIT 3, -1` arrives from them as `LIMIT 3 OFFSET - 1`, and a negative offset skips nothing, so no program needs one. Tidewell refuses that too.

**Cost.** One pass over each text that the driver sends. A script that really has a negative offset must drop it.

**Open.** With any other count, a statement that isn't described arrives as [the bytes of a correct `OFFSET`](../../decisions/clients/twin-programs.md#shorter-pairs). Refusing those would leave scripts no way to skip rows. An embedded replica's write isn't described either.

**Tests.** The engine's `reprinted::a_limit_with_a_comma_is_refused_to_the_driver_that_would_swap_it` and `a_negative_offset_is_refused_where_the_driver_has_not_shown_the_original`, and `clients::failures::habits::python_runs_no_statement_that_its_driver_would_change`. `clients::failures::defects::pythons_script_keeps_the_order_of_a_limit` is expected to fail.
