# Teams

- [A gateway's one budget, and its jobs](a-gateways-budget-and-jobs.md)
- [A team's window grows while the catalog is quick](a-window-that-grows.md)
- [What the audit log keeps](audit-queues.md)
- [Sharing a gateway's connections out](connection-shares.md)
- [Browsing, downloads and sorting in the console](console-browsing-and-sorting.md)
- [The console under a new user's hands](console-mistakes-of-use.md)
- [Tokens that are revoked singly, and the Platform API](keyring.md)
- [Revoking a team, and sharing its quota](leases-and-reservations.md)
- [Migrations of one name](migrations-of-one-name.md)
- [One migration for every tenant](migrations.md)
- [A whole meter, monthly budgets and the admin's block](monthly-budgets.md)
- [Pacing a team's management calls](pace-of-calls.md)
- [Resetting a branch](resets.md)
- [Seeing why a database is slow, and teams' turns](slow-databases.md)
- [Names within a team](team-names.md)
- [One id for teams, and one type for their shares](team-shares.md)
- [A token for previews](tokens-for-previews.md)
- [Undelete and the audit log](undelete.md)
- [What one request can make a node hold](what-one-request-can-hold.md)
