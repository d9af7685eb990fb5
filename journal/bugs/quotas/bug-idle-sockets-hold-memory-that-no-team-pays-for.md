# Idle sockets held memory that no team paid for

Found by an independent test of teams and limits. 250 sockets with their 4 MiB of stored SQL grew the gateway by 1.2 GB.

**Cause.** Stored SQL, streams, small requests in flight and small answers had limits for each socket, and none for a team.

**Fix.** Beyond a socket's first 64 KiB, they are charged to the team. They have a budget apart from large requests, so that a
team's uploads don't fail its sockets' small ones.

**Cost.** A team's sockets may hold 256 MiB of such things on one gateway.

**Test.** `isolation::gateway_shares::stored_sql_counts_against_its_teams_share`.
