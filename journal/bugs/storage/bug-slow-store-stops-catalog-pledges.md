# A slow store stopped pledges

An independent test of the log and the catalog found it.

**It showed** as wakes that stopped for good when one member was dead, another restarted, and store requests took over a second.

**Cause.** Making a pledge gave the store the second that is meant for members, and using one gave it two.

**Fix.** The read for a pledge goes on from round to round for as long as it takes. The restart gate doubles its patience whenever that runs out.

**Cost.** None.

**Test.** `catalog_recovery::members::members_restart_in_turn_beside_a_dead_one_while_the_store_is_slow`.
