# Commits

- [A thread for a busy line](busy-lines.md)
- [Claims, and the convoy](claims.md)
- [A commit's CPU is the cold memory that it touches](cold-memory.md)
- [The commit path: wake-ups, not work](commit-path.md)
- [Every commit in two zones](commits-in-two-zones.md)
- [Transactions that take the lock late](concurrent-transactions.md)
- [The blobs' slow commits, and the copies on a message's way](copies-on-the-way.md)
- [A crowd of readers](crowds.md)
- [Knowing that a log disk is old](disk-stamps.md)
- [A cold writer fetches each group once](each-group-once.md)
- [SQLite on fibers](fibers.md)
- [Hot writers after a zone's loss](hot-writers-after-a-zones-loss.md)
- [Hot writers: differences between pages](hot-writers.md)
- [Splitting index pages in two](index-splits.md)
- [Hot writers whose indexes outgrow memory: leaves first, the fill, and a disk cache on the compute](leaves-first-and-the-disk-cache.md)
- [One database's writers, back to back](lines.md)
- [Who slows when the log fills](log-admission.md)
- [How a log node writes its files](log-files.md)
- [Three waits after a power cut that stay](needed-waits.md)
- [Why transactions don't overlap by default](overlap-by-default.md)
- [When to poll instead of sleeping](polling.md)
- [The work around a commit](request-cost.md)
- [A position names one state: rewinds, holes and accepted losses](rewinds.md)
- [Where a roll-over closes the old segment](roll-over.md)
- [Settling a segment before the catalog ends it](settling-segments.md)
- [Hot writers start without waiting for their fill](starting-hot-writers.md)
- [Where a writer's time goes when the cluster is short of CPU](starvation.md)
- [Ten hot writers, and where their CPU still goes](ten-hot-writers.md)
- [Ten hot writers of 8 GiB on one disk](ten-writers-on-one-disk.md)
- [A third witness for every answer](third-witness.md)
- [One small transport, not gRPC](transport.md)
- [When zones bind, and giving one up](when-zones-bind.md)
- [Writers in line while the store is down](writers-in-an-outage.md)
- [A write that a silent compute never committed is sent again](writes-that-are-sent-again.md)
