# A table that was named like a shadow left the feed, and turned read-only

An independent tester found it. Beside an index `notes` with `content='notes_content'`, the feed said that the user's table was gone, and writes to it were refused.

**Cause.** The feed and SQLite's defensive mode both went by the name's ending alone.

**Fix.** Both read the index's options, SQLite by the patch `90-shadow-namesakes`. Beside FTS3 and FTS4, a user's `_docsize` or `_stat` is followed if the index doesn't use it, but stays read-only, since dropping the index drops it.

**What failed.** Refusing the `CREATE VIRTUAL TABLE` was passed over, since an imported file would still have had a read-only table.

**Tests.** `a_table_that_is_only_named_like_a_shadow_is_followed_and_takes_writes`.
