# A take-over that lacks its head never ends, and holds a place in its team's quota (open)

Found by an independent tester after a rebuild. It needs none, but [following a headless database's log](bug-headless-rebuild-drops-the-log.md) made it likelier there.

**It shows** when a database has an open segment and no compute, and its head is missing or damaged. With no client it stays `waking`, its term rises 7 to 10 times a second, and the catalog backs up every second. With a quota of one awake database, its team's others get 429.

**Cause.** As for [the deletion that waits](bug-deletion-waits-for-an-unreadable-head.md), the take-over can't end without the page count. The row keeps an owner, so it counts as awake. Why the chore's pause doesn't slow the tries wasn't established.

**What was tried.** Nothing. The fix that is described there would end this too, but it changes every take-over. Not following the log again would lose commits.

**Test.** `catalog_recovery::unreadable_heads::a_database_whose_take_over_lacks_its_head_lets_its_teams_others_wake` is expected to fail.
