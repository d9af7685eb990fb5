# A flood of management calls through ten gateways slowed other teams

[The journal](../../decisions/teams/pace-of-calls.md) had it first. Another team's call waited behind ten times as many of the flood's calls.

**Cause.** Each gateway gave a team a whole window.

**Fix.** At each gateway, a call counts once for every gateway that is alive. So the windows add up to one, up to 64 gateways for an ordinary call. A team may always have two calls under way at each.

**Cost.** A team that sends all its calls to one of ten gateways gets a tenth of the window.

**Test.** `pace::tests::a_flood_through_ten_gateways_waits_behind_itself_too`, which was an expected failure.
