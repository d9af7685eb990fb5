# A pushed `REPLACE` fired a deletion's trigger

An independent tester found it. A `REPLACE` that displaced a row by a `UNIQUE` column left a balance of 60, where SQLite leaves 50. It came with [muted triggers](../../decisions/clients/triggers-fire-only-on-the-server.md).

**Cause.** A client sends a displaced row as a deletion. Only a deletion with the next insert's own key was taken for a possible `REPLACE`. A `BEFORE INSERT` trigger also saw the table without that row, where SQLite shows it.

**Fix.** Two statements have the same bytes, so the push is refused. Where a deletion's trigger or a `BEFORE` trigger writes, a push keeps the last rows that it has deleted, one for each index and one for the rowid. The table's next write first runs in a savepoint with triggers off, and those rows are then inserted again. If SQLite ignores one, it conflicts.

Two other rules lost on paper. Refusing every deletion that a write follows would stop ordinary programs. Comparing the columns ourselves would have to repeat SQLite's collations, affinities, expressions and partial indexes.

The rows are kept only for one push, under its memory budget, so a restore, a fail-over, an erasure and a token have nothing to act on.

**Cost.** In such a table each deletion reads its row, and each write that follows a deletion runs twice. A real `DELETE` and an `INSERT` of the same unique value are refused too.

**Tests.** `a_deletion_that_may_be_a_replaces_is_stored_only_if_no_trigger_can_tell`, and `so_do_random_programs_that_replace_rows`, which runs both real clients.

| `random_pushes.py`, seeds 1000 to 1039 | right | refused | wrong |
| --- | --- | --- | --- |
| before | 17 | 13 | 10 |
| after | 17 | 23 | 0 |

Those programs first had `UPDATE OR REPLACE` too. pyturso can neither replay nor push one that displaces a row: both fail on the `UNIQUE` column, with or without this fix. So only the engine's test has an update that follows a deletion.
