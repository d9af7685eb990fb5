# `db erase` erased other teams' databases

**Found by** an independent tester. The admin's `db erase staging` erased three owners' deleted databases, and `db undelete` brought back another team's.

**Cause.** A plain name is unique only among live rows, and the command took every deleted row that had it.

**Fix.** Both commands refuse a name that several owners have, and list them. `db erase` takes `--id`, which is the only way to name a row with no team. `db deleted` and the question before an erasure show the team.

**Cost.** A script that erases such a name now fails.

**Test.** `isolation::plain_names::the_command_line_erases_and_undeletes_one_owners_databases`.
