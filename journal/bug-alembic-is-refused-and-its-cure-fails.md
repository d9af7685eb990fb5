# Alembic was refused, and its cure failed

An independent tester rebuilt a table whose cascading child had no primary key. That is [refused](table-rebuilds.md#no-more-guessing), and `op.execute("PRAGMA foreign_keys = OFF")` didn't help. It only guarded the token against cascades.

**Cause.** Python's `libsql` closes its stream after a lone PRAGMA.

**Fix.** None for the refusal, without which such children can be doubled silently. Its message now says to give the child a key, and the manual has a call that keeps Alembic's PRAGMA on its stream.

**Cost.** Such a migration needs one of the two.

**Test.** `kept_rows::children_that_could_be_put_back_twice_stop_a_rebuild` shows the first cure. The second was run only by hand.
