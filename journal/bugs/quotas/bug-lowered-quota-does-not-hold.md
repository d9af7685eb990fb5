# A lowered quota didn't hold

Found by an independent test of teams and limits. Four awake databases grew to 60 MiB after their team's quota was lowered to 1
MiB.

**Cause.** Primaries were told only of a team's first quota, so each kept up to 16 MiB of spare room. A failure to tell one was
ignored.

**Fix.** They are told whenever the quota doesn't rise. Each gives its spare room back before it answers. The call tries through a
take-over, and gives `OUTCOME_UNKNOWN` if one still hasn't answered.

**Cost.** The call waits for each database's write lock, and makes a command for each that is awake.

**Test.** `isolation::quotas::a_lowered_quota_takes_back_the_room_that_was_set_aside`.
