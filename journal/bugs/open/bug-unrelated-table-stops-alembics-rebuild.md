# A table that is no copy stops Alembic's rebuild (open in part)

An independent tester had a migration refused beside a table of commenters, whose columns and values the comments had too. Another was refused because a keyless child, whose foreign key it dropped, passed for a copy of itself.

**Cause.** The search for [saved children](bug-saved-children-are-doubled.md) looked at every table without references.

**Fix.** It skips the child.

**Open.** The table of commenters still stops it. Skipping tables with a primary key was tried and undone: a migration that saves its children in such a table would then double them with no error, which is worse than a refusal.

**Tests.** `a_child_that_loses_its_foreign_key_is_no_saved_copy_of_itself`. `known-issues/unrelated_table_stops_alembics_rebuild.py` is expected to fail. `children_that_were_saved_without_some_columns_stop_a_rebuild` guards against the later attempt.

**A later attempt.** A table counted as saved children only if it had every column that putting them back would need, and under Alembic only if it had no key. The summary table then passed.
But an independent tester saved comments without `updated_at`, and put them back with a new one. Each was doubled, with no error. So that was undone.
