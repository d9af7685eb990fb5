# Fills, salvage and loans, tested on real processes

A tester who wrote none of them ran [the fill by groups](../decisions/storage/serving-cold-writers.md), [the salvage of a garbled block](../bugs/storage/bug-outline-hides-a-garbled-block.md) and [branches' loans](../decisions/storage/branch-loans.md).
It was a debug build of a5e133e5 on a saturated machine, with databases of up to 47 MB, so nothing here is a timing. Answers were compared with SQLite's.

| aim | what was done | result |
| --- | --- | --- |
| hot writers | 1,558 transactions of three or six writers on computes with 8 MB of cache, with 62 restores, 45 evictions and 13 erased parents. The tier was garbled, shuffled and cut, and nodes were killed and paused. A stalled tier wasn't tried | every answer and all 12 exports were right |
| a small budget | six of those writers on one page server with 200 MB | it peaked at 204 MiB |
| flipped bits | 89 flips in slots, seals, interior pages and leaves, before or after aging, half of them in upper blocks. Each was followed by a commit to another leaf of the block, and an eviction. 74 more had no aging | no wrong answer, and all was right once the bit was put back. See below |
| loans | 26 families of branches that were vacuumed, restored and undone under deleted parents, with 6 s of history and both fixes | all right. An earlier build lost a pack in one of 25 families, and a5e133e5 in none of 36, so this is a weak test |
| loans during an upgrade | a restore on a new page server, which then went back to 0.3.0 | [a pack was lost](../bugs/storage/bug-restored-branch-gives-back-packs-that-it-uses.md#the-second-reading-030-still-looks-for-the-gap) in three runs of three, and in none of three with the fix |

## Commits beside a flipped bit

Of the 89 commits, 37 were acknowledged. All 8 that followed a flip before the aging stayed readable, and so did all beside a flipped leaf or seal.
Nine gave `DAMAGED` after the eviction: four under a flipped interior page, and five beside **another page's** slot. Each had an outline from before the flip, which is the case that the fix leaves open.
Without aging, the same befell commits to a block that had been read before the flip. Probably the tier had it whole, and it was the first of its pack, which is never salvaged.

## The test of a large update

`the_checkpoint_of_a_large_transaction_fits_beside_a_full_cache` is weaker than the script that it replaced. It allows 220 MiB for 200, and has a fifth fewer rows.

| peak, MiB, in each run | 937884c9, a release build, which has the bug | a5e133e5, a debug build |
| --- | --- | --- |
| the script's 300,000 rows | 257 | 181, 204 |
| the test's 240,000 | 216 | 182 |

The debug build's peak includes about 36 MiB of its own file, which is 9 more than the release's. So the allowance is fair, but with the smaller table the bug lies right at the limit. With 300,000 rows the test would tell them apart.
