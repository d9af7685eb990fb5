# The baseline: e808f55

Commit `e808f55` is the first that does the main job from start to finish. A 1 GB file is imported and goes idle; the unchanged `@libsql/client` wakes it from the store,
reads, and commits; and it goes back to being one catalog row. It is the commit that wired in the last role, and nothing had been tuned on a running cluster. Later versions are measured against it.

It is not a version to use. Among its bugs, rolling back to a savepoint could format a database afresh, which [the differential test](differential-test.md) found later.

All figures are measured, on a 32-core AMD EPYC virtual machine, with the default 13 nodes and the store at 50 to 300 ms with 1% errors. Every answer was checked, and none was
wrong. The load generator is a later build, since it uses only the outer interface:

```sh
git worktree add ../baseline e808f55 && (cd ../baseline && cargo build --release -p tidewell)
alias load='target/release/tidewell-load --tidewell ../baseline/target/release/tidewell'
```

## The wake

One run, on a machine busy with other work (load average about 60). 3,000 cold wakes in 10 s, out of 6,000 databases of 1 GiB and two schemas, beside 500 writers. That is a tenth of the full storm, at 60% of its rate.

```sh
load storm --schemas shop,chat --population 6000 --wakes 3000 --seconds 10 --writers 500 --follow-ups 100 --no-scan
```

| ms | p50 | p99 | max |
| --- | --- | --- | --- |
| cold, by primary key | 354 | 654 | 751 |
| cold, through an index | 419 | 668 | 748 |
| cold, a transaction | 643 | 1,020 | 1,200 |
| cold, a 20-row join | 5,079 | 6,783 | 6,808 |
| after a plain suspend | 5.5 | 8.1 | 12.1 |
| the writers' commits, during the storm | 2.1 | 24.7 | 41.8 |

A wake took 6.7 store requests, 1.0 MB and 14 ms of CPU.

At the full rate, with all four schemas, on an idle machine (`load storm --sizes-mb 1024 --population 5100 --wakes 5000 --seconds 10 --follow-ups 20 --no-scan`), p50 and p99 were
376 and 805 ms by key, 486 and 1,001 ms through an index, and 686 and 1,218 ms for the transaction, with 8.8 requests and 1.15 MB for each wake. That is one run too, and a time
limit ended it before the warm wakes and the final audit of its writers.

## The commit

One run, on the same busy machine. [The earlier figures](earlier-figures.md) have the comparison with PostgreSQL, and saturation.

```sh
load writers --databases 2000 --rate 1 --seconds 5
```

At 2,000 commits a second, p50 was 1.33 ms and p99 9.93 ms, with 786 commits for each core-second and 621 KiB for each awake database, caches included.

`b15338c`, which adds tests and small fixes to the baseline, was run once on an idle machine. 20,000 writers at one commit a second had a p50 of 2.71 ms and a p99 of 7.28 ms.
With 512 clients over 1,000 databases it made 66,354 commits a second, or 4,733 for each core-second.

## The idle database

One run at full count, on the busy machine. Memory and disk are summed over all nodes, and include caches, which [level off](../decisions/catalog/idle-memory.md).

```sh
load idle --databases 400000 --woken 30000
```

| | for each new database | for each that woke and slept, more |
| --- | --- | --- |
| memory | 749 bytes | 41 KB |
| disk, all of it on the three catalog members | 1,444 bytes | 501 bytes |
| open files | 0 | 0.003 |
| store requests at rest | 0 | 0 |

At rest the cluster used 4.0% of a core with 100 databases, 5.2% with 400,000, and 4.1% after the wakes. It restarted in 1.1 s with 100 and 1.0 s with all.
