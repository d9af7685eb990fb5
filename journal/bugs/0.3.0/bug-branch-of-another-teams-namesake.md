# A team got a branch of another team's namesake

**Found by** an independent tester. The admin branched `shop` for blue, which had a `shop`, and blue's token read red's rows.

**Cause.** The source's plain name was resolved without regard to the new database's team.

**Fix.** `require_no_namesake` refuses that, with both full names, for branches, copies and comparisons. A branch across teams still works if the team has no namesake.

**Cost.** One more look-up for a branch across teams by a plain name.

**Test.** `isolation::plain_names::a_team_gets_a_branch_of_anothers_namesake_only_by_its_full_name`.
