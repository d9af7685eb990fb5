# One team could take all of a compute's places and kept streams

Found by reading the limits. A team with no quota could keep `--databases-max` databases awake, and every other team's wake was then refused. With 32 databases it could hold
all 16,384 kept streams, and other teams' databases then had 8 open transactions each, where they should have 512.

**Cause.** Both were counted for the process, and not by team.

**Fix.** The last sixteenth of the places is kept for teams that have fewer than that many. Half would have halved a cluster that has one team. Of the streams a team may hold as many as remain free, and 512 whatever others hold.
Take-overs are never refused, and databases with no team keep the old limits.

**Cost.** One team alone has 46,875 places of a compute's 50,000, and 8,192 kept streams before each database is held to 8.

**Tests.** `isolation::compute_shares::a_teams_awake_databases_leave_room_for_another_team` and `a_teams_kept_streams_leave_room_for_another_team`.
