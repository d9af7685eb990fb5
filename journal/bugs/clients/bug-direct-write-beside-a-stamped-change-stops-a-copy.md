# A direct write beside a stamped change stopped a copy (open in part)

An independent tester's lone copy marked one order paid, and put another on hold. One trigger kept `updated_at`, and another could close a paid order. The push was refused for good. So were a soft deletion and a change of rank, each beside a trigger that sets that column in other rows.

**Cause.** Since [a matched update accounts only for its own columns](../0.3.0/bug-push-changes-a-row-that-left-its-triggers-reach.md), the direct write counted as a stray. Strays were told by table and column, and never by row.

**Fix.** If all triggers that update a table are its own, and name their own row by its key, an update's effects in that table are all in its row. A matched update then accounts for the whole table, as it did before, unless another change nearby names that row.

**Still open.** A trigger that searches for its rows may have found the other row in the copy, before another client moved it. That push has the same bytes as the sound one, and storing it overwrote the moved row.

**Tests.** `a_trigger_that_keeps_to_its_own_row_has_no_stale_effect_in_another`, which failed before. `known-issues/direct_write_beside_a_search_stops_a_copy.py` is expected to fail.
