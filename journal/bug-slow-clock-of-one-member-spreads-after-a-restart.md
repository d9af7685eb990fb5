# One member's slow clock spreads after a restart

Open. Found by an independent test of the fixes to the cluster's clock.

**How it shows.** Everything restarts. One catalog member is 25 hours slow, and another stays away and is retired. The cluster follows the slow clock, so a database that is deleted then is erased as soon as that clock is put right.

**Cause.** `cautious_start` in `node/src/clock.rs` takes the slower of two clocks that disagree. That is safe for old deletions, but it misdates new ones.

**What was tried.** Nothing yet. The other nodes' clocks could break the tie.

**Test.** `known-issues/slow_clock_of_one_member_spreads_after_a_restart.py` is expected to fail.
