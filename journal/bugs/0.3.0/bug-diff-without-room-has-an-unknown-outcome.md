# A diff or a dump that finds no room gets `OUTCOME_UNKNOWN`

Found while fixing [unread diffs](bug-unread-diffs-fill-a-gateways-memory.md), and for dumps by [the pass over every route](../../measurements/large-inputs.md).

**How it shows.** While a team's unread answers fill its share of a gateway, its diff or dump of a large schema gets 500, and no advice to try again.

**Cause.** An answer that finds no room is no refusal, since its request may have committed. The gateway said so of its own read-only queries too.

**Fix.** Those get 429 `OVERLOADED`. It costs nothing.

**Test.** The cluster's `isolation::answers::unread_management_answers_draw_on_their_teams_share`.
