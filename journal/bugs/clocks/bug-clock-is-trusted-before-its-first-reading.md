# A node trusted its own clock until its first reading

A tester started a page server 25 hours fast while one catalog member was silent. The databases that it was given lost their history.

**Cause.** A process ran on its own clock until it had read the members', and a silent member held that reading up for a second.

**Fix.** A node isn't ready, and makes no head, commit or catalog entry, before its first reading. A member that knows the cluster's time now tells it, and one such answer is enough to start from, even where two members' own clocks would leave the median open. The members are those of the fleet, since the listed ones may have been replaced.

**Cost.** A node is ready a round trip later. One that reaches the catalog but can read no clock for 5 s goes by its own.

**Test.** `a_page_server_that_starts_a_day_ahead_while_a_member_is_silent_expires_nothing`.
