# A reseed took the children of a key with no action

The author of [the new rule for drops](../../decisions/sql/table-rebuilds.md#no-more-guessing) noted it. A transaction dropped a parent and filled it with other rows, and those got its children. No release had this.

**Cause.** Keys with no action were only deferred, and any row with the key satisfied them. The model of the random migrations deferred them too.

**Fix.** Unless a whole copy takes the table's name at once, each parent with children must return with the values that it had. A table that is whole again and has no orphan goes back to SQLite's own checks before its next `UPDATE` or `DELETE`. Beside an old orphan, its values are compared again instead.
Refusing at the drop, as SQLite does for an immediate key, would also stop a copy aside and back, and would leave deferred keys open.

**Cost.** Such a drop holds 72 bytes for each parent with children, and 8 more for each of its columns. It can't convert a column on the way. A tool's rebuild pays neither. A push's drop isn't judged so, since its copy has settled the rows.

**Test.** `kept_rows::a_key_with_no_action_gives_its_children_to_no_other_parents`, and `random_migrations`, which now follows each child's parent.
