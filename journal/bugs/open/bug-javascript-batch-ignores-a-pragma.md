# A JavaScript batch or transaction ignores `PRAGMA foreign_keys` (open)

`db.batch(["PRAGMA foreign_keys = OFF", "DELETE FROM ships"])` succeeds, and the deletion cascades. libSQL's own client does the same on a file, since SQLite ignores that PRAGMA inside a transaction.

**Why it is left.** The Python driver refuses it. Here a refusal was not tried, because the migrations that Drizzle generates have that PRAGMA, and programs that run them in a transaction work today through the server's recognition of table rebuilds. A fix would refuse only a later statement whose cascade would reach a row, which takes the server's help.

**Test.** `foreign_keys_that_are_turned_off_in_a_batch_delete_no_child` is expected to fail.
