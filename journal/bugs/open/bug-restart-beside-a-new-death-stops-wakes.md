# A restart beside a new death stops wakes

Waiting stays the default. [A command and a timer](../../decisions/catalog/going-on-without-nodes.md) now end the wait, and the script and expected failure below have become ordinary tests.

It is a limit in the manual, and `known-issues/restart_beside_a_new_death_stops_wakes.py` shows it.

**It shows** as wakes that wait for an operator, when one member dies in the same few seconds as the others restart, so that no [pledge](../../decisions/catalog/absent-members.md) speaks for it.

**What was tried.** [Keeping pledges on disk](bug-restart-of-two-members-beside-a-dead-one-stops-wakes.md) was tried for a member that died earlier, also with an epoch on the log nodes. Neither could reach this one, since no pledge was ever made.

**Why it stays.** Take two histories. In one, all three members die and two come back whole. In the other, the third member and one of the two commit a wake in the last moment, before the backup or any log node has heard of it,
and that one's disk comes back without it. The two members, the store and the log nodes hold the same in both. Going on is right in the first. In the second, a compute that is still running
commits to a segment that no row lists, and those commits are lost. Only a rebuild is safe in both, since it seals every segment. But it would follow every power cut after which a machine boots late, and it loses usage and drains, which waiting keeps.
`tidewell nodes retire NAME --force` is the operator's word that the disk is gone.
