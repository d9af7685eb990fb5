# A team's quota was told to other teams

Found by an independent test of teams and limits. Another team's token got `429 team secret-client has reached its quota`, where
404 was due. `SET_ASIDE` leaked too.

**Cause.** The catalog's refusal to place a database was passed on before the token had been checked against any row.

**Fix.** After any such refusal the gateway reads the row, and gives its 404 or 401 first.

**Cost.** One more read for a refused wake.

**Test.** `isolation::tokens::a_teams_quota_of_wakes_is_told_only_to_its_own_tokens`.
