# The catalog

- [A team's token needed the catalog](bug-awake-database-needs-the-catalog.md)
- [An awake database was unreachable without the catalog](bug-awake-database-unreachable-without-catalog.md)
- [A restarted catalog forgets that a log node has come back](bug-catalog-forgets-a-log-nodes-return.md)
- [Drained log nodes take a creation along](bug-drained-log-nodes-take-a-creation-along.md)
- [A database on a draining compute needed the catalog](bug-draining-compute-needs-the-catalog.md)
- [A first start that was cut short never started again](bug-first-start-cut-short-never-starts-again.md)
- [`nodes go-on` reported success while a database still waited](bug-go-on-answers-too-soon.md)
- [Followers of a quiet group kept the catalog's leader busy](bug-group-followers-flood-the-leader.md)
- [The first member of a grown catalog couldn't come back on an empty folder](bug-grown-catalog-refuses-its-first-member.md)
- [Hung catalog disks stopped awake databases](bug-hung-catalog-disks-stop-awake-databases.md)
- [A large commit needed the catalog](bug-large-commit-needs-the-catalog.md)
- [The last listed member of the catalog never rejoined on an empty folder](bug-last-listed-member-never-rejoins.md)
- [A database that had been made was called unmade](bug-made-database-is-called-unmade.md)
- [New databases lost their names when one catalog disk was emptied](bug-new-databases-lose-their-names-with-one-disk.md)
- [The alert for no leader stayed silent without a majority](bug-no-leader-alert-stays-silent-without-a-majority.md)
- [One damaged byte in a member's table lost commits](bug-one-damaged-catalog-byte-loses-commits.md)
- [A member that was refused kept its vote](bug-refused-catalog-member-keeps-its-vote.md)
- [A refused creation was said to be in force](bug-refused-creation-is-said-to-be-in-force.md)
- [A setting that was refused took effect](bug-refused-setting-takes-effect.md)
- [Requests missed the members that had joined since a node's start](bug-requests-miss-an-unlisted-leader.md)
- [A gateway that restarted without the catalog reached no database](bug-restarted-gateway-needs-the-catalog.md)
- [A page server that restarted in an outage of the catalog hung its reads](bug-restarted-page-server-hangs-reads-in-an-outage.md)
- [A short rollback of the catalog's disks lost a creation](bug-short-catalog-rollback-loses-a-creation.md)
- [A short rollback of the catalog's disks lost commits](bug-short-catalog-rollback-loses-commits.md)
- [A store whose clock was behind kept a branch halted](bug-stores-clock-keeps-a-branch-halted.md)
- [Members that had been undrained wouldn't succeed a leader that was cut from the store](bug-undrained-members-refuse-to-succeed-a-cut-off-leader.md)
- [An upgrade with a dead member never ended](bug-upgrade-with-a-dead-member-never-ends.md)
