# The log and take-overs

- [A run of records on a slow link kept its writer rolling over](bug-a-run-of-records-outlasts-its-writers-patience.md)
- [Slow and busy log nodes kept their writers rolling over](bug-busy-log-nodes-keep-writers-rolling-over.md)
- [Bytes that end in their own checksum passed for one another](bug-bytes-with-their-own-checksum-pass-for-others.md)
- [A flipped bit in a compute's spill file was committed](bug-compute-scratch-damage-is-committed.md)
- [A take-over's dropped segments filled the log](bug-dropped-segments-fill-the-log.md)
- [A gateway's own `close` woke an evicted database](bug-evicted-database-needs-its-log-disks.md)
- [A page server or a replica mixes lost commits with later ones](bug-followers-mix-two-histories.md)
- [Damage that a log node had found was never repaired](bug-found-log-damage-is-not-repaired.md)
- [A large commit was sent many times](bug-large-commit-is-sent-many-times.md)
- [A writer commits on top of commits that two old log disks have lost](bug-live-writer-commits-over-a-hole.md)
- [A take-over never ended if its first record was slow to arrive](bug-log-node-forgets-a-slow-take-over.md)
- [A lower disk limit stranded a database](bug-lower-log-limit-strands-a-database.md)
- [A log node that missed a segment's close stayed healthy](bug-member-that-misses-a-close-stays-healthy.md)
- [One stalled log disk had commits refused](bug-one-stalled-log-disk-refuses-commits.md)
- [A writer's patience outlasted the slow spell that raised it](bug-patience-outlasts-a-slow-spell.md)
- [A receipt was never asked for after a restart](bug-receipt-is-never-asked-for-after-a-restart.md)
- [An orderly stop silenced a receipt](bug-receipt-is-silenced-by-an-orderly-stop.md)
- [The repair of large records never ended](bug-repair-of-large-records-never-ends.md)
- [A replaced compute began a stale transaction](bug-replaced-compute-begins-a-stale-transaction.md)
- [A replaced compute served a concurrent transaction's first read](bug-replaced-compute-serves-a-concurrent-first-read.md)
- [A log node that had just restarted took minutes to drain](bug-restarted-log-node-drains-slowly.md)
- [Without `fallocate`, a cluster started and could never commit](bug-restarts-for-ever-without-fallocate.md)
- [Retiring a log node hid its missing copies](bug-retired-log-node-hides-missing-copies.md)
- [A retired node that came back was listed as healthy](bug-retired-log-node-is-listed-as-healthy.md)
- [A running log node could be retired without `--force`](bug-running-log-node-is-retired-without-force.md)
- [Nothing committed while every sync took 1.5 s](bug-slow-log-disks-never-commit.md)
- [A take-over that had been superseded opened segments for ever](bug-superseded-take-over-never-ends.md)
- [On slow disks, a writer's tail outgrew a small log](bug-tail-outgrows-a-small-log.md)
- [A take-over dropped a damaged commit without a word](bug-take-over-drops-a-damaged-commit-silently.md)
- [A take-over missed a last frame whose salt was damaged](bug-take-over-misses-a-last-frames-lost-marker.md)
- [The take-over of a large commit never ended](bug-take-over-of-a-large-commit-never-ends.md)
- [A take-over that lacked its head never ended, and held a place in its team's quota](bug-take-over-without-a-head-never-ends.md)
- [A new third zone binds no awake database (fixed, unless its compute can't hear of it)](bug-third-zone-binds-no-awake-database.md)
- [Two damaged frame headers lost a commit with no report](bug-two-damaged-headers-lose-a-commit-unreported.md)
- [Two full log disks stopped their databases](bug-two-full-log-disks-stop-their-databases.md)
- [A writer passed a late spare over, and stayed on two stalled disks](bug-writer-passes-a-late-spare-over.md)
