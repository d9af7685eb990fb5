# The Python driver let SQLite ignore `PRAGMA foreign_keys`

An independent tester found it. An Alembic migration that turned keys off deleted every child row. So did a script in a block, and a pooled connection kept its keys off.

**Cause.** The driver had begun a transaction where `sqlite3` begins none, and SQLite ignores that PRAGMA inside one.

**Fix.** A script's leading settings run before its `BEGIN`. Inside any transaction, a PRAGMA that would change the setting raises before anything of its script runs. Under SQLAlchemy and Django, `ON` is put off until the transaction has ended.

**What failed.** Refusing `ON` under Django failed 326 of its own tests, whose clean-up sends it inside a transaction.

**Cost.** One more request for that PRAGMA inside a transaction.

**Test.** `test_a_pragma_holds_or_raises`, and `test_a_migration_keeps_children_with_keys_off_and_gives_the_pool_its_keys_back`.
