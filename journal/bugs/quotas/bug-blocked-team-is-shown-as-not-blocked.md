# A blocked team was shown as not blocked

An independent tester found it. Turso's organisation had `blocked_reads: false`, and the admin's `teams mine --team` printed the cluster's figures.

**Cause.** The fields were constants, and the command ignored the option.

**Fix.** The fields follow the block and the budget, and the command shows the named team.

**Test.** `gateway::blocks::a_block_or_a_spent_budget_is_shown`.
