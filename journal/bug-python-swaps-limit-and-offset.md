# Python swapped the numbers of a `LIMIT` (open in part)

An independent tester found it. Through Python's `libsql`, a clean-up with `LIMIT 3, -1` deleted the three rows that it was to keep.

**Cause.** libSQL's driver parses each statement, and prints `LIMIT a, b` as `LIMIT a OFFSET b`.

**Fix.** The driver first sends the original text to be described. Tidewell refuses it there, to that driver alone, and says to write `OFFSET`.

**Cost.** One pass over each text that the driver describes.

**Open.** A script is never described, and neither is Rust's `execute` or an embedded replica's write. They arrive as the bytes of a correct `OFFSET`.

**Tests.** The engine's `reprinted::a_limit_with_a_comma_is_refused_to_the_driver_that_would_swap_it`. `clients::failures::defects::pythons_script_keeps_the_order_of_a_limit` is expected to fail.
