# ALTER COLUMN spoiled a full-text index

An independent test of the clients found it. A new collation made a view gain a row that its FTS5 index lacked. Values could also change
under an index whose option was spelt `cont=`.

**Cause.** Indexes were looked for only when values converted, and only by the whole word `content`, of which FTS5 takes any start.

**Fix.** Any change in how the column compares is refused if a view that feeds an index names the column, or a trigger that does so compares
anything. The option is matched as FTS5 does.

**Cost.** Some harmless changes are refused, with the advice to drop the index first.

**Test.** `alter_column::it_changes_no_choice_of_rows_for_a_full_text_index` and
`alter_column::it_changes_no_value_behind_a_full_text_index`, in the engine's tests.
