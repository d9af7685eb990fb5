# The audit log filed calls under the wrong team

Found by an independent test of teams and limits. A team's log lacked the admin's erasures, undeletes and copies of its databases,
and showed a refused creation for another team.

**Cause.** The subject was guessed from the raw path or the body's `name`, and the catalog gave the call to whoever had that name.

**Fix.** The gateway goes by the matched route and its decoded parameters. It resolves a deleted database by id, and files a
creation or import under the team that it is for. A branch or copy also goes in the log of its source's team, without the other
team's name.

**Cost.** A read of the catalog for such calls. A branch across teams is in the cluster's log twice.

**Test.** `isolation::management::a_teams_log_has_the_admins_calls_on_its_databases_and_nothing_of_other_teams`.
