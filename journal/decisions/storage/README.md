# Pages and history

- [Taking store requests out of a branch](branch-latency.md)
- [What a branch holds of its ancestors](branch-loans.md)
- [Hundreds of branches a second](cheap-branches.md)
- [The same check of seals for fewer trips and bytes](cheaper-checks.md)
- [One rule for damage under a commit](checking-under-commits.md)
- [Checkpoints, history and deletion](checkpoints-and-history.md)
- [The compute's page cache: one image for each page, in a map for each database](compute-page-cache.md)
- [A commit builds only on confirmed objects](confirmed-objects.md)
- [Loading through SQL, with indexes in place](loading.md)
- [One bad connection, key or pipe stops nothing](one-bad-connection.md)
- [Pieces of the backup that overlap](overlapping-backup.md)
- [How far behind a replica may be](replica-leases.md)
- [The page server's side of ten hot writers](serving-cold-writers.md)
- [One probe for a failing store](store-outage.md)
- [Reads queue for a store that throttles, and give up on one that is down](throttled-store.md)
- [An uncommitted position names nothing](uncommitted-positions-name-nothing.md)
- [A restore can be undone, whatever its free pages hold](undoing-a-restore.md)
- [A hot writer's checkpoints write and read less](writing-less.md)
