# A 65th token ended another's guard against cascades

The manual had it as a limit.

**Cause.** The row keeps 64 tokens, and the catalog dropped the oldest.

**Fix.** The compute refuses the 65th token's PRAGMA. The command names the row's version, so the list can't have grown meanwhile.

**Cost.** Someone must end old guards, with `PRAGMA tidewell_allow_cascades = everyone`.

**Test.** `gateway::protection::no_tokens_guard_makes_room_for_anothers`.
