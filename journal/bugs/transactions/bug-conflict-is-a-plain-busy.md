# A conflict came as a plain SQLITE_BUSY

An independent test of clients' records under faults found it. A stale transaction whose only read was `tidewell_position()`, or which had
conflicted once, got a bare `database is locked`, and no replay.

**Cause.** SQLite drops the extended code unless it has a read transaction open, and the engine went by that code.

**Fix.** The file notes that it refused the lock for a stale snapshot, and the error is made from that fact.

**Cost.** Nothing that matters.

**Test.** `snapshots::a_stale_write_is_replayed_or_named_a_conflict_whatever_bound_it`, in the engine's tests.
