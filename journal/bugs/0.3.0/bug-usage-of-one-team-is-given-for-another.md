# One team's usage was given for another's

**Found by** an independent tester. `GET usage?database=shop&team=blue` gave red's figures.

**Cause.** The call ignored `team` beside `database`. The list of the trash let a name's team overrule `team`.

**Fix.** `parse_name_in` joins the two for usage, the trash and creations, and refuses two teams that disagree.

**Cost.** None.

**Test.** `isolation::plain_names::usage_and_the_trash_go_by_the_team_that_is_named`.
