# Python's `execute` dropped all but its first statement

The manual listed it as a defect that no server could see. An independent tester's reading of the driver's requests, for [another bug](bug-python-swaps-limit-and-offset.md), showed otherwise.

**Cause.** The driver sends only the first statement that it has parsed. Tidewell described just that one, though it was given the whole text.

**Fix.** That driver's description of several statements fails with `SQL_MANY_STATEMENTS`.

**Cost.** None.

**Open.** Rust's `execute` describes nothing, so its bytes are those of the first statement alone. `clients::failures::defects::rusts_execute_runs_or_refuses_a_second_statement` is expected to fail.

**Test.** The engine's `reprinted::several_statements_are_refused_to_the_driver_that_would_drop_all_but_one`.
