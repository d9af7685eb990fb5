# Python gives another statement's count and rowid (open)

An independent tester found it. An `UPDATE ... RETURNING` that matched nothing had the `rowcount` of the write before it, and `lastrowid` was likewise another statement's.

**Cause.** The driver keeps both on its stream. It is given the right ones at the end of a statement's rows, and doesn't store those.

**Why no server can mend it.** [A correct program sends the same bytes](../../decisions/clients/twin-programs.md#shorter-pairs), and reads only the rows.

**Test.** `clients::failures::defects::pythons_cursor_has_the_count_and_the_rowid_of_its_own_statement` is expected to fail.
