# Upkeep yields to a storm

**Problem.** 0.4.0 held 258 cold wakes a second on two cores, where 0.3.0 held 331. An independent tester traced that to the looks at footholds, which ran through storms.
On two cores, with 6,000 new databases of 256 MiB and a tier of 2 GiB, nodes with no request to serve used 764 to 1,174 ms of CPU a second, and 0.3.0's used 96. `storm` and `capacity` took that backlog for their baseline, and so gave a wake as little as -0.5 ms.

| cause | how it showed |
| --- | --- |
| Each look read one row, in a round of Raft of its own | the catalog's 320 to 420 ms a second |
| Each look woke twelve copying tasks, and each of those scanned all gaps | walking B-trees led the page server's own code, with an eighth of its samples |
| Each step of shrinking brought a look at every foothold | on a small tier the backlog lasted the whole run |
| Each copy swept the allowances of all databases | found by reading |

**The limit.** A look needs a row, and a head from the disk. It needs no round of its own, and nothing that grows with the number of databases. In a storm it needs nothing.

## The design

- **A storm puts off the looks that nobody waits for.** A resident, a candidate, an arriving database and one that needs its home keep theirs. Deletions and evictions never went by looks.
- **The looks after a restart are never put off.** The tier protects a foothold only once it has had its look, so the storm that follows a restart could evict it.
- **Rows are read up to 256 at a time.** One is used only if nothing has been heard of its database since it was asked for, and only for 100 ms. The next read is twice as long as what was used of the last, so slow looks can't make the reads quadratic.
- **Gaps wait in ordered queues,** one for each kind of task. A gap's place depends on its standing, its pause and its callers, which change in a dozen places. So it is worked out after the gap is noted, and again at its turn: twice for each gap.
- **A step of shrinking** brings a look only where it changes the room.

## What a storm is

| rule | verdict |
| --- | --- |
| Over about one wake a second, as in the tester's prototype, which put off all looks | a restart's looks and a resident's would wait too |
| The same for at most two minutes, as the copying had it | a server that always has one wake a second never sees a storm again, however large |
| **Over one a second, and over twice the usual rate,** which fades with a half-life of two minutes | a steady stream is a storm for two minutes, as before, and a larger one on top is a storm again. The recent rate can't be twice its own mean for over half of the time, so nothing starves |

It also ends sooner. By the counts, ten seconds of 300 wakes a second are a storm for 11 s more, where they were for 38.

**Cost.** A head that a wake has written is unprotected on the tier until its look, so a small tier may have to fetch it again. `foothold_lacking_bytes` leaves out the databases that wait for a look, which `looks_waiting` counts.
A page server that is busy with writers, and has no storm, still copies at full speed. On real machines that was 13 MB/s after a zone's loss.

## The result

These are release builds, in runs of [the row's command](cold-wakes-on-two-cores.md), on a busy machine. The changes weren't measured apart.

| just after the set-up | 0.3.0 | 0.4.0 | now |
| --- | --- | --- | --- |
| idle nodes, ms of CPU a second | 96, 101 | 1,134, 1,035 | 175, 185 |
| a calm wake on the page server, less that, ms | 3.3, 3.0 | 6.0, 6.0 | 3.4, 3.3 |

**Tests.** `homes::storms` in the simulator, and those of `news.rs`, `gaps.rs`, `pace.rs` and the ranking. None shows the rule for a restart: in two scenes that we tried, the looks ended before a storm could hold them up.
