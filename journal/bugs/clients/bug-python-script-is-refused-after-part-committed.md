# Python's script was refused after part of it had committed

An independent test of the real clients found it. `executescript` got "retry after 569 ms" with 24 inserts committed.

**Cause.** [The earlier fix](../command-line/bug-script-is-refused-after-part-committed.md) covered only `sequence`. The Rust and Python clients send a script as a batch, and show only
its first error.

**Fix.** A batch of that form, with each step chained to the one before and `get_autocommit` behind it, is worded as a script is. That covers a refusal by
the engine, and one that comes while the answer waits for the log.

**Cost.** The serverless client's batch with no mode has the same form, and gets the vaguer code too.

**Test.** `streams::a_script_that_has_committed_is_not_refused_when_it_comes_as_a_batch`, in the engine's tests.
