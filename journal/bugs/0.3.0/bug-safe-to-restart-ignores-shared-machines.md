# "Safe to restart" counted log nodes, where a wake needs machines

An independent tester found it.

**It showed** with four log nodes on three machines. Draining one that was listed as safe stopped every wake.

**Cause.** The list, a node's own drain and the check of zones each had their own count, and only the last went by machines.

**Fix.** They share `Role::stand_ins`.

**Cost.** None.

**Test.** `upgrades::log_nodes_of_one_machine_stand_in_for_one`.
