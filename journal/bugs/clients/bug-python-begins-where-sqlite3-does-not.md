# The Python driver's modes differed from those of `sqlite3`

An independent tester found it. Work was lost at `close()` after a write that starts with `WITH`, after one that doesn't compile, and under `autocommit=1` or `-1`. With `autocommit=False` and no `isolation_level`, `rollback()` undid nothing.

**Cause.** The driver looked past a statement's first word, sent `BEGIN` before anything was compiled, let the level outrank `autocommit`, and checked none of its values.

**Fix.** It goes by the first word, and `autocommit` outranks the level and refuses other values. If a transaction's first write fails, the driver has it described, and undoes the `BEGIN` if it doesn't compile. The error's code can't tell that, since a missing table and malformed JSON share one.

**Cost.** Up to four more requests after a first write that doesn't compile.

**Test.** `test_twins.py`, `test_autocommit_outranks_the_level_and_has_no_other_values`, and `test_a_write_that_does_not_compile_leaves_all_as_it_was`.
