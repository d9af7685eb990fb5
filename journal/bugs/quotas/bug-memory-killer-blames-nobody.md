# A database that ran computes out of memory was never set aside

Found by a reading of the manual's limits and the journal. It could have one compute after another killed, for as long as its
requests came.

**Cause.** A process that the kernel kills runs no handler, so it named nobody.

**Fix.** While one database holds a third of a compute's memory, the compute keeps a note in its folder. If systemd
[finds that the kernel killed it](../nodes/bug-stopped-compute-blames-a-database.md), the next run reports a crash. A note alone would have blamed
a busy database for an operator's `kill -9`.

**Cost.** A compute reads one counter every 50 ms. One that is replaced together with its folder still reports nothing.

**Test.** `isolation::compute_shares::a_database_for_whose_memory_computes_are_killed_is_set_aside`. It runs the unit's command with systemd's
verdict made up, since a test can't run its machine out of memory. A real kill under systemd has not been tried.
