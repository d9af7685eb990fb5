# A revoked token's socket spent its team's budget

An independent tester found it. 20,000 refusals were billed as 2.3 MB, which stopped the team.

**Cause.** A socket counted every message for the database that it had last reached.

**Fix.** Each stream has a till of its own, which counts only answers that come from a compute. That also ends the billing of refusals inside a translated transaction, and of the answers to `close_stream` and `close_cursor`.

**Tests.** `gateway_shares::a_revoked_tokens_socket_costs_its_team_nothing`.
