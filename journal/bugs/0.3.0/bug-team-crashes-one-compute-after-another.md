# A team crashes computes with one database after another

The manual had it first, and offered only revoking the team's tokens by hand.

**How it shows.** Given a statement that crashes a compute, each of a team's databases ends two before it is [set aside](../../decisions/operations/crashes.md). An application that sends the same statement to every user's database does so with no ill will.

**Cause.** Crashes counted only against a database, and a team can make more of those.

**Fix.** They count against its team too. Once five of its databases have been blamed within a day, the catalog gives none of the team's databases a route for a minute. Each crash within a day of a pause's end brings one four times as long, up to a day.
A team of 99 databases that tries all day now ends 11 computes, and ended 198. The record has a key of its own, so deleting the databases doesn't clear it. It is written only from the cluster's version 8, so all members apply a report alike.

| option | why not |
| --- | --- |
| Refuse only new databases | A team can have thousands already |
| Set its further databases aside at their first crash | That halves the harm, and leaves it unbounded |
| Stop the team until an operator comes | A faulty machine blames databases at random, so mostly the largest team's |
| Suspend its awake databases too | They are the likeliest to be sound and in use |

**Cost.** During a pause, the team's sound databases can't wake or be found after a move. A route costs one more lookup in the catalog's table.

**What no count can prevent.** Blame follows a crash, so requests that are sent together can end each compute on which the team has a database awake, once. That takes a sandbox for each team.

**Tests.** The catalog state's `crashes::a_team_that_crashes_computes_with_one_database_after_another_is_stopped`, which also shows the old count under the old version, and the two after it.
