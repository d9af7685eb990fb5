# Slow schemas stalled other teams' transfers

Found by an independent test of teams and limits. Beside eight imports whose view had 100,000 WITH tables, another team's small
export took 25 s.

**Cause.** Schemas were loaded on the eight threads that all transfers share.

**Fix.** Each is loaded on a thread of its own, and only the walk of the trees uses the shared ones.

**Cost.** A thread for each file that is being checked.

**Test.** `isolation::schemas::a_teams_slow_schemas_hold_up_no_other_import`.
