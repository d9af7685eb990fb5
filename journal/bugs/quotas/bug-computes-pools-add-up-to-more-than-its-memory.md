# A compute's pools added up to more than its memory

An independent tester found it. Unread answers on sockets took a compute past 3 GB in 4 s, and open cursors took 2.1 GB. The chart asks for 4 GiB.

**Cause.** SQL had 8 GiB and buffers 4, whatever the machine. Reading also found four ways past those limits. Databases that held little got more without end. A cursor's first 256 KiB and a fiber's stack weren't counted. Growth of under 64 KiB in each turn was counted, but never refused. Under version 1 of control groups, a unit's limit went unseen.

**Fix.** [Every pool is a share of one figure](../../decisions/operations/a-computes-memory.md), and those four ways are closed.

**Tests.** `a_compute_keeps_within_its_memory_however_much_goes_unread`, `memory_that_grows_slowly_is_refused_too`, `the_pools_fit_in_the_budget`, and `memory_is_the_least_of_the_machines_and_of_every_group_above_the_process`.
