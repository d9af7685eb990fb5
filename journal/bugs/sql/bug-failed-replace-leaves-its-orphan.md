# A `REPLACE` that failed left its orphan

Found by an independent test of the clients. While a database reserved rowids, a one-row `INSERT OR REPLACE`, or an upsert on the rowid, that gave no rowid and broke a foreign key
reported the error and kept its row. `COMMIT` then stored it. The fix to the counters beside a full-text index had brought this in.

**Cause.** That fix runs the rewritten `INSERT` with a statement journal only if its user's text would have one. The user's text checks the key before its one change, and has none.
The rewritten text names the rowid, so SQLite prepares to replace a row, counts broken keys, and fails at the end. That needs the journal.

**Fix.** A rewritten program that has an instruction that counts a broken key keeps its journal.
The rewriting adds nothing else that can fail: its call can't, and a reserved rowid is free. Beside a full-text index the journal would bring the wrong counters back,
so where there are virtual or temporary tables the user's own text runs instead, under the lock.

**Cost.** There, such a statement makes a concurrent transaction take the lock early. An `INSERT` that loses its journal is listed once more when it is first seen.

**Tests.** The engine's `counters::an_insert_that_fails_leaves_no_row_while_rowids_are_reserved` and `a_replace_that_may_break_a_key_takes_no_lock_where_there_is_no_text_index`.
