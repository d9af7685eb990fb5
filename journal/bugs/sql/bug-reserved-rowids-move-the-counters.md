# Reserved rowids moved the counters beside a full-text index

A comparison of generated SQL with stock SQLite found it. After a concurrent transaction, `total_changes()` and sometimes
`last_insert_rowid()` differed from SQLite's in a transaction that had written to a full-text index.

**Cause.** The rewritten `INSERT` calls a function, so SQLite gives it a statement journal, which is a savepoint. Full-text indexes write out
what they hold at each savepoint, and those writes count.

**Tried first.** A lock holder ran its user's own text if SQLite's rowids were free. That left the bug wherever transactions overlapped, and made some
conflict for nothing, so it is gone. Literal rowids in place of the calls wouldn't do either: the check that a given rowid is free also asks for a journal.

**Fix.** The rewritten statement has a journal just when the user's text would. The call can't fail and a reserved rowid is free, so it needs no other.
SQLite has no interface for this, so `engine/src/ffi/journal.rs` copies one bit of its private `Vdbe`, and checks the layout each time. It does so from the
trace callback, since SQLite may prepare a statement again to suit its arguments.

**Cost.** One more private structure to check after an upgrade of SQLite.

**Test.** `counters::stepping_over_anothers_rowid_leaves_the_counts_as_they_would_be` and `counters::a_concurrent_transaction_counts_as_a_serial_one_does`, in the engine's tests.
