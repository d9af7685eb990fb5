# changes() was wrong inside triggers

An independent test of the SQL engine found it. A trigger that inserts `WHERE changes() = 0` got the count of the stream's previous request,
and an `UPDATE` whose trigger had run read another stream's count.

**Cause.** The engine kept a stream's count beside SQLite's, and guessed which of the two was current. SQLite saves and restores its own
around each trigger.

**Fix.** The guess is gone, and `changes()` and `total_changes()` are SQLite's own again. A stream writes its counts into the connection
when it takes it. SQLite has no call for that, so `ffi/internals.rs` reaches into its structure, and checks the layout whenever a connection
opens.

**Cost.** An upgrade of SQLite that moves those fields fails every test at once, until `Head` is updated.

**Test.** `counters::a_trigger_reads_the_count_of_its_own_last_step` and
`counters::a_trigger_between_two_rows_brings_back_no_other_streams_count`, in the engine's tests.
