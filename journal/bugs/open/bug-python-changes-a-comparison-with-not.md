# Python changed a comparison with `NOT` (open in part)

It was found by sending 37 statements that cover most of the grammar through the driver, in search of more like [the swapped `LIMIT`](bug-python-swaps-limit-and-offset.md). `SELECT 2 IS NOT DISTINCT FROM NOT 1` gave 1, where SQLite gives 0.

**Cause.** libSQL's driver prints `IS NOT DISTINCT FROM` as `IS`, which joins a `NOT` that follows. No other statement that it sent had changed its meaning, but [some were dropped](bug-python-script-skips-a-syntax-error.md).

**Fix.** Tidewell refuses the form when that driver has it described.

**Cost.** One more pass over each text that the driver describes.

**Open.** Scripts and Rust's `execute` aren't described, and arrive with a plain `IS NOT`.

**Tests.** `clients::failures::habits::python_runs_no_statement_that_its_driver_would_change`. `defects::pythons_script_keeps_the_meaning_of_a_comparison` is expected to fail.
