# Measurements and checks

The figures here are of their day. [Performance](../../docs/performance.md) has the current ones.

- [A gateway's budget and migrations of one name, under test](a-gateways-budget-and-namesakes-tested.md)
- [The baseline: e808f55](baseline.md)
- [The meter, budgets, blocks and tokens for previews under test](budgets-and-preview-tokens-tested.md)
- [Changed rows, tried from outside](changed-rows-from-outside.md)
- [The check under commits, tested](checked-commits-tested.md)
- [Tests that an independent reader checked](checked-tests.md)
- [Checks of the whole system for 0.3.0](checks-of-0.3.0.md)
- [Checks of the whole system for 0.4.0](checks-of-0.4.0.md)
- [Claims, tested from outside](claims-tested.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [A lost zone at full count, a third time](count-a-third-time.md)
- [A lost zone at full count, again](count-again.md)
- [A deletion's retry and a replaced folder, on real processes](deletions-and-replaced-folders-tested.md)
- [What the differential test found](differential-test.md)
- [The drivers under real applications, tested](drivers-under-applications-tested.md)
- [Earlier figures](earlier-figures.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The figures of 834c3bd](final-figures.md)
- [The first whole run with footholds, deep stacks and the feed](first-runs-with-footholds.md)
- [An independent test of footholds and single leaves](footholds-tested.md)
- [The whole, at full size](full-size.md)
- [Gaps of rowids, the meter and a compute's memory, tested](gaps-meter-and-compute-memory-tested.md)
- [Hot writers on many machines](hot-writers-on-many-machines.md)
- [The disk cache, the fill and deep stacks, tested on real processes](hot-writers-tested.md)
- [Every route and function, on large inputs](large-inputs.md)
- [The leader's links, the drivers' transports, leaping rowids and zones, on real processes](links-drivers-and-zones-tested.md)
- [Runs on many machines](many-machines.md)
- [Opening old clusters, and a node's helper, tested by someone else](old-clusters-and-helpers-tested.md)
- [The rule for pushes and new nodes, tested](one-rule-for-pushes-tested.md)
- [Repeated writes, stand-ins, leases and retirements under test](outages-and-repeats-tested.md)
- [Can one database make a page server panic?](panics-in-checkpoints.md)
- [Recoveries, slow catalog disks and renewals, tested](recoveries-and-renewals-tested.md)
- [Earlier testers' scripts, on 0.4.0](reproductions-on-0.4.0.md)
- [Roles' credentials and confinement, tested from outside](roles-and-confinement-tested.md)
- [Screens, `follow` and HTTP/2, tested by a second reader](screens-and-http2-tested.md)
- [Seals, slots, the disk cache and slow listings, tested on real processes](seals-and-slots-tested.md)
- [Shapes, Parquet, budgets and slow exports, tested by a second reader](shapes-parquet-and-budgets-tested.md)
- [Fills, salvage and loans, tested on real processes](storage-tested.md)
- [The catalog's reworked leader, terms and joins under test](the-leader-and-its-terms-tested.md)
- [The manual, followed by a newcomer](the-manual-followed.md)
- [The peak on one machine](the-peak-on-one-machine.md)
- [Failures that nobody had explained](unexplained-failures.md)
- [Tests that waited, or died, for no known reason](waiting-tests.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time went in 0.4.0](where-the-time-went-in-0.4.0.md)
