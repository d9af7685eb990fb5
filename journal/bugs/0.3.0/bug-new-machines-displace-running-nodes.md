# New machines displaced running log nodes of their names

An independent tester found it.

**It showed** when three machines were added with the short host names of three that ran. Each took the name at once, and databases stopped with the advice to accept a loss.

**Cause.** The leader, the members' list of callers and Raft's directory each gave a name to whoever spoke last.

**Fix.** The leader ignores a process while its name's holder is alive at another address. The two lists first ask the holder. A new folder that is ignored for 6 s records that and ends, and refuses the name from then on. Had it waited, it would have won the name at the holder's next restart, and all three could have in one power cut. A folder that has served waits instead, since it may have commits.

The unit keeps short host names. Longer ones would rename every folder that starts under the new unit and the old release.

**Cost.** A node that comes back on another address waits for the verdict on its predecessor: at once if that address refuses connections, and otherwise up to 2 s.

**Test.** `identity::a_new_machine_does_not_displace_a_running_node_of_its_name`.
