# Running a cluster

- [One budget for a compute's memory](a-computes-memory.md)
- [Moving load without being asked](balance.md)
- [The cluster's version](cluster-version.md)
- [Each node confines itself](confinement.md)
- [Databases that crash computes](crashes.md)
- [Going round a fault without a verdict](detours.md)
- [Health by links, and a leader that the fleet doesn't load](link-health.md)
- [Failed dumps, local time, the bucket's name and the chart](misreads-and-unsafe-defaults.md)
- [An old cluster is raised to version 8 as it opens](opening-an-old-cluster.md)
- [Admitting requests by their wait](overload.md)
- [Placing and moving writers by their load](placing-writers-by-load.md)
- [Promises that changed, and pages that disagreed](promises-that-changed.md)
- [A compute that has ended in order is retired unasked](retiring-a-compute-that-has-ended.md)
- [Credentials and methods for each role](roles.md)
- [Defaults where a note stood in for a fix](safe-defaults.md)
- [Keys to the store from a provider](store-keys.md)
- [Probes, orderly stops and rotated secrets](supervisors.md)
- [Rolling from the older commit, 54e1c506](upgrades.md)
