# `resume` took the wrong one of two migrations with one name

An independent tester found both cases, before any release had their code.

| how it showed | cause | fix |
| --- | --- | --- |
| One file had stopped on two prefixes. `each resume NAME` printed `done` and ended with status 0, while the first prefix lacked the script | It took the latest, if that was unfinished | It does so only if the latest covers every other that has stopped. Otherwise it takes one that covers all, or refuses |
| A team migrated `--prefix pr-`, and a preview's token ran a draft on the same prefix. The team's `resume` then applied the draft, and was `done` | A record replaced any of its name and selection, whoever had started it | A narrow token replaces only the records of its own reach. The whole team's token replaces any |

The second changes only which finished records `StartWithin` drops, and that still depends on the table and the command alone.

That fix left a narrow token's record from before version 10 beside its successor, since the catalog doesn't know the old one's reach. `resume` then took the old script. So the gateway passes over a record if a later one has its selection and its reach.

**Cost.** When a group's token resumes a migration that the team's token started, the team's `show` still gives its own stopped record.

**Tests.** `preview_tokens::a_name_that_has_stopped_on_two_selections_is_not_resumed_on_just_one`, `a_previews_draft_leaves_the_teams_migration_of_the_same_previews` and `resume_passes_over_a_draft_that_was_replaced_across_an_upgrade`.
