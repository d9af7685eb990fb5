# Bugs

Each bug has a file `bug-NAME.md`: who found it, how it showed, its cause, its fix, what that cost, and its test. [What the fixes cost](../measurements/cost-of-the-fixes.md) has their sum.
[Programs that no server can tell apart](../decisions/clients/twin-programs.md) has the evidence for the clients' bugs, and [Half transactions](../decisions/clients/half-transactions.md) the rule and the packages that ended them.

- [Bugs that were worked on for 0.3.0](0.3.0/README.md)
- [The catalog](catalog/README.md)
- [Clients and proxies](clients/README.md)
- [Clocks](clocks/README.md)
- [The command line and the console](command-line/README.md)
- [Deletion and erasure](deletion/README.md)
- [Imports, exports and checks](imports/README.md)
- [The log and take-overs](log/README.md)
- [Nodes, drains and wakes](nodes/README.md)
- [Bugs that were left open, in whole or in part](open/README.md)
- [Quotas, usage and shared resources](quotas/README.md)
- [Rebuilds and backups of the catalog](rebuilds/README.md)
- [Replicas](replicas/README.md)
- [SQL](sql/README.md)
- [Pages, uploads and the store](storage/README.md)
- [Tokens, names and the audit log](tokens/README.md)
- [Tests and tools](tools/README.md)
- [Transactions and streams](transactions/README.md)
