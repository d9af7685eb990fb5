# A Save stored the values of a skipped insert

An independent tester found it before any release had it. A trigger skips some inserts by `RAISE(IGNORE)`. A copy inserted such a row, and then changed one of its columns by an upsert. The server stored the skipped insert's other values, where an ordinary client stores those that the upsert tried.

**Cause.** Such a trigger is muted, so the copy has the row, and its upsert sends the whole of it. The push had no note that the server lacked the row.

**Fix.** A skipped insert is noted as a removed row is, so a later write of that row in the same push is refused. The first fix went by the exact key, and missed one that came back in another case under `NOCASE`.

**Cost.** An `UPDATE` of such a row is refused too, though it would change nothing. The note ends with its push, so an upsert in a later one still saves the row as the copy has it, until the copy pulls.

**Test.** `a_save_brings_back_no_value_whose_insert_a_trigger_has_skipped`.
