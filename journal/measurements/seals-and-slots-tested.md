# Seals, slots, the disk cache and slow listings, tested on real processes

A tester who wrote none of them ran [the check of seals](../bugs/storage/bug-outline-hides-a-garbled-block.md), [reading by slots](../decisions/wakes/slots-first.md), the compute's disk cache, slow listings and `VACUUM`.
It was an optimized build of 059da2dd on a saturated machine, with databases of up to about 130 MB, so nothing here is a timing.

| aim | what was done | result |
| --- | --- | --- |
| flips after aging | 53 flips in slots, seals, interior pages, leaves and upper blocks. Then came a small or large commit, in a branch or not, a checkpoint, a restore or a restart, and an eviction | 3 were refused at once. Every other commit stayed readable, but for the branches below. Three cases ended early at a refused restore |
| flips before aging | 16 | no acknowledged commit was lost |
| flips in upper pages | one that the wake set lacked, above the commit's group | **four commits of four were lost.** That is [fixed](../bugs/storage/bug-outline-hides-a-garbled-block.md#the-second-reading-upper-pages) |
| a full link | eight cold databases at 25 MB/s, six with flips, with 46 commits, 7 restores and 77 evictions | 98 answers were right, 26 gave `DAMAGED`, and no commit was lost. No metric shows how many reads went by slots |
| hot writers | four on computes with 12 MB of cache and 40 MB of disk: 1,434 commits and 38 restores. The cache's files were shuffled, garbled, cut, put back and limited in size, and nodes were killed and paused | every answer and all 8 exports were right. The disk itself was never full or stalled |
| slow listings | one key a page at 200 to 400 ms, with 3 s of grace, large commits, 13 restores and paused page servers | all 134 positions could be branched, and were right |
| `VACUUM` | nine with free pages, beside a local copy with unpushed rows and a replica, and three at a full quota | all right |

No database without damage was stopped by the check. Of about 100 suspends on a full link or beside a paused page server, two got a 503, and each database slept later. A hung upload's second copy was only read.

## What stays

- **A flip after the wake has read the whole block.** The check trusts that read for 15 minutes, so 7 of 16 such commits gave `DAMAGED` after an eviction. That is the same as a flip just after the commit.
- **A branch that is made before its parent's check.** It gets no remnants, so it gave `DAMAGED` for the parent's commit in two cases of two. The parent had been deleted at once.
- **The first restore beside damage that isn't known yet** gives `DAMAGED`, although the present state has that damage too. In four cases of four a second try succeeded.
- **A suspend gives 503** while damage stops a checkpoint, so nine of those evictions left the caches. In a repeat, the one such row that was read without any cache had survived.
- **A `VACUUM` with any free page stores the whole database again.** With 39 rows deleted from 14 MB, the team's charged bytes rose by 28.9 MB, against 0.9 MB in 0.3.0. They count until that history expires.
