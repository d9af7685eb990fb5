# Journal

One file for each design decision: the problem, the options tried with their numbers, the wrong guesses, and the choice.
Today's figures are in [docs/performance.md](../docs/performance.md); those here are of their day.

## Wakes

- [Laying pages out in tree order](tree-order.md)
- [Signposts: a row through an index in two rounds](signposts.md)
- [The scout and read-ahead](scout.md)
- [What each predictor gains, and long statements](predictors.md)
- [A cold join](joins.md)
- [Placing wakes, and refusing them](hot-spots.md)
- [Where a commit waits during a storm](commits-beside-wakes.md)
- [One scheduler for the store's reads](read-scheduler.md)
- [One store client](store-client.md)
- [Admitting wakes in one place](admission.md)
- [Wakes share their messages](batched-wakes.md)
- [How large a head and a group should be](head-and-group-sizes.md)
- [Overflow chains in the layout](overflow-chains.md)
- [What a wake costs](wake-cost.md)
- [Hot sets: a first page in one to three rounds](hot-sets.md)
- [Databases share parsed schemas](shared-connections.md)
- [What a session costs](session-cost.md)
- [Few peers for each node, however large the fleet](few-peers.md)

## Commits

- [The commit path: wake-ups, not work](commit-path.md)
- [One database's writers, back to back](lines.md)
- [A commit's CPU is the cold memory that it touches](cold-memory.md)
- [When to poll instead of sleeping](polling.md)
- [Transactions that take the lock late](concurrent-transactions.md)
- [Hot writers: differences between pages, and checkpoints by cost](hot-writers.md)
- [SQLite on fibers](fibers.md)
- [One small transport, not gRPC](transport.md)
- [Where a writer's time goes when the cluster is short of CPU](starvation.md)
- [How a log node writes its files](log-files.md)
- [Who slows when the log fills](log-admission.md)
- [Where a roll-over closes the old segment](roll-over.md)

## Pages and history

- [Checkpoints, history and deletion](checkpoints-and-history.md)
- [Loading through SQL, with indexes in place](loading.md)
- [One probe for a failing store](store-outage.md)
- [The compute's page cache: one image for each page, in a map for each database](compute-page-cache.md)
- [An uncommitted position names nothing](uncommitted-positions-name-nothing.md)
- [How far behind a replica may be](replica-leases.md)
- [Taking store requests out of a branch](branch-latency.md)
- [What a branch holds of its ancestors](branch-loans.md)
- [Undelete and the audit log](undelete.md)
- [Verifying an uploaded file without SQLite](verifying-imports.md)

## Clients

- [A stream lives in its baton](batons.md)
- [The gateway forwards bytes, and translates everything else into them](gateway-forwarding.md)
- [A transaction ends at any sign of a lost request](lost-requests.md)
- [A held request, and a name that is used again](reused-names.md)
- [Databases that crash computes](crashes.md)
- [An allow-list for SQL, and fuzzing the engine](sql-sandbox.md)
- [A stream's data_version](data-version.md)
- [What ALTER COLUMN has to read and write](alter-column.md)
- [Dropping a table in the middle of a rebuild](table-rebuilds.md)
- [Seeing why a database is slow, and teams' turns](slow-databases.md)
- [Sharing a gateway's connections out](connection-shares.md)
- [What one request can make a node hold](what-one-request-can-hold.md)
- [Holding and resending requests at the gateway](gateway-retries.md)

## The catalog

- [Commands that are safe at any time](catalog-commands.md)
- [The catalog's state: recent changes in memory, over redb](catalog-storage.md)
- [Elections that are quick after a kill and still end on slow disks](catalog-elections.md)
- [What a dead tenth of the fleet sets off](mass-failure.md)
- [The leader is short of packets](leader-packets.md)
- [Backing up and rebuilding the catalog](catalog-backup.md)
- [Restarting one member while another is away](absent-members.md)
- [Knowing that the catalog is behind](catalog-behind.md)
- [Tying nodes to their cluster and its store](cluster-identity.md)
- [One clock for the cluster](cluster-clock.md)
- [Revoking a team, and sharing its quota](leases-and-reservations.md)
- [Is an idle database's memory a cache or a leak?](idle-memory.md)

## Machines that half fail

- [Health by links, and a leader that the fleet doesn't load](link-health.md)
- [Going round a fault without a verdict](detours.md)

## Checking and measuring

- [The baseline: e808f55](baseline.md)
- [What the simulators run, and what they found](simulator.md)
- [The fault run, and what it found](fault-run.md)
- [What the differential test found](differential-test.md)
- [A load generator that can be believed](load-generator.md)
- [The stand-in store: an index of shared blobs, served by `sendfile`](stand-in-store.md)
- [Runs on many machines](many-machines.md)
- [Stricter checks](stricter-checks.md)
