# Unread answers in plain JSON were charged to nobody

Reading the code for the budget found it. Each connection held a part of up to 1 MiB, so only the limit on connections bounded them.

**Cause.** Only answers that a gateway translates were charged.

**Fix.** `Gateway::pass_on` charges each part over 64 KiB until its client has taken it. The request has run by then, so a team that holds under 2 MiB is never refused for what others hold.

**Cost.** A team whose share is full gets `OUTCOME_UNKNOWN` for a large answer in JSON, as it does in protobuf.

**Tests.** `gateway_shares::unread_answers_in_plain_json_count_against_their_teams_share`.
