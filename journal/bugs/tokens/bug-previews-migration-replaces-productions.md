# A preview's migration replaced production's

An independent tester found it. After a preview job had run the same file, `each resume` visited only the preview and said `done`, while a restored tenant lacked the script. Twenty runs by the job pushed production's record out, and a running one held the team's only place.

**Cause.** The catalog kept one record for each name, and 20 for each team.

**Fix.** It keeps one for each name and selection, and counts them by the reach of their tokens. See [the decision](../../decisions/teams/migrations-of-one-name.md).

**Test.** `gateway::preview_tokens::a_previews_migrations_neither_replace_nor_push_out_the_teams`, `a_previews_running_migration_makes_way_for_the_teams` and `a_name_that_has_run_on_two_selections_is_resumed_on_the_one_that_is_named`.
