# Alembic was refused, and its cure failed

An independent tester rebuilt a table whose cascading child had no primary key. That was [refused](../../decisions/sql/table-rebuilds.md#no-more-guessing), and `op.execute("PRAGMA foreign_keys = OFF")` didn't help. It only guarded the token against cascades.

**Cause.** Python's `libsql` closes its stream after a lone PRAGMA.

**Fix.** The refusal guards against a program that counts on the cascade, and puts the children back later. Alembic and Knex expect no cascade, and their copies have names of their own, so their rebuilds need no key in the child. An insert beside the kept rows is still refused, and so is a rebuild beside [a saved copy of them](../open/bug-saved-children-are-doubled.md). The first attempt only changed the message.

**Cost.** Such a migration can double keyless children if it holds them in its own memory, and puts them back in a later transaction.

**Test.** `kept_rows::alembic_and_knex_rebuild_a_table_whose_children_have_no_key`.
