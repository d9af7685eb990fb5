# The check under commits, tested

An independent tester tried [the check](../decisions/storage/checking-under-commits.md), the page server's room for prefetches, and erasure on computes. Each cluster ran as separate processes, on four cores of a saturated machine, so the times are rough.

## Fixed

- [A commit was lost below an upper page that left the wake set.](../bugs/storage/bug-upper-page-leaves-the-wake-set-unchecked.md)
- [Branches of a busy database waited for one check each.](../bugs/storage/bug-queued-branches-each-check-their-source.md)

## Open

| case | 0.4.0 | with the check and the room |
| --- | --- | --- |
| 32 cold inserts of 185 random keys, while another database's reads hang, on a budget of 256 MB | 1.3 to 4.4 s in five runs, one with 64 inserts | 9 to 12 s in four runs, and over 25 s in one with 64. Under 2 s without the hang |
| a branch of 300 MB that a writer updates at random | about 1 s | 3.5 s, in which the source's check reads all of it |
| the source's suspend just after eight such branches | 10 s | 47 s, and once 503 after 23 s. Before queued branches shared a check it took 9 s, but began 18 s later |
| a branch just after a commit, while reads of the source's pack hang | made in 0.7 s | 503 after 45 s |
| shortening the history of an idle database whose last wake wrote 300 MB | not counted | its check reads 310 MB, each time |

- **The room** has no share for each database, so hung reads can hold all of it until they are given up. That cause is from reading, and `a_reader_whose_reads_hang_leaves_room_for_another` is its expected failure. A cap of half for each database is the fix to try.
- **A new branch** with an unsettled head seems to repeat its source's check, since each branch read twice the database. That would be what the suspend competes with.
- **A head that is due at once** counts as unchecked. The catalog also marks it so when its history is shortened, or when a pin that held history back goes.

## What held

| tried | result |
| --- | --- |
| the controls of eleven testers' scripts for storage | all pass |
| the leaf's block garbled under a warmed row, in four shapes of tree, beside four kinds of commit | 16 of 16 commits kept |
| 45 s of writes, `VACUUM`s, suspends, copies and branches, with no history, a grace of 300 ms, and a store that fails 3% of reads and delays 17% | no `DAMAGED` and no wrong row in 203 commits and 188 copies and branches. Three more got 503 for a deleted object, as two did on 0.4.0 |
| a store with 300 to 900 ms of latency that fails a fifth of all requests | two branches took 15 s each and a suspend 14 s, against 4, 8 and 10 s. All succeeded |
| three mixes with 0.4.0, each with a restore, a branch, a copy and a garbled row, then a lost large upload, and the way back | every row is there, and 0.4.0 undoes the restores. No second ledger or `copies_` was stored until the upgrade was final. No case called for a `garbled_` |
| erasure beside paused computes, of a replica, and of an erased parent's branch, and eviction beside paused computes | no row on a compute's disk a second after it ran again |

Not tried: a database of several GB, the bound on memory, and damage in two objects at once.
