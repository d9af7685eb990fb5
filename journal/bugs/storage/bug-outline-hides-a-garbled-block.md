# An outline hid a garbled block from a commit

An independent test flipped a bit of one leaf in the store, and then updated a row in another leaf of that block. The commit was acknowledged. After an eviction the row gave `DAMAGED`. 937884c9 read the block whole, and refused the commit.

**Cause.** A [single leaf](../../decisions/wakes/single-leaves.md) passes its own checksum, and nothing reads its block's seal until a checkpoint does. A small commit stays in the head as a record, so it may get none. A server with no outline reads the block whole, and fails.
The commit itself is stored, and so is its leaf.

**Fix.** Whatever can be read alone with an outline can now be read without one. When a whole read meets damage, the server checks the bottom block's slots against the directory, as an outline's maker does, and takes the leaf if it matches its own checksum.
That read reports the damage, so later commits are refused as before. Slots of other blocks can't be checked without their seal, since a lost slot would uncover an old image. So such a block is only taken from the store whole, which costs bytes but no round.

Reading each block whole before a commit was the other way. It would add a round of 175 ms to most first writes.

## Slots and interior pages

[One rule](../../decisions/storage/checking-under-commits.md) has since replaced this check's exceptions.

That fix left a garbled slot or interior page hidden by an outline that was made before the damage. 0.3.0 had no such copy of an idle database, and refused the commit. [A tester](../../measurements/storage-tested.md) lost 9 of 37 commits that way.

**Fix.** Before a settled head is recorded, the page server reads from the store itself each cached block under the wake's commits. Those are the groups of the pages in its records, and the groups that its checkpoints have changed.
A bad seal then starts the usual rescue, which saves the outline and the leaves that the tier has. So a garbled block has the same guarantee as a lost object: its commit survives unless the tier goes first.

| event | what it does to the check |
| --- | --- |
| a restore or a branch | Blocks of other generations and of ancestors are checked like any others. A restore changes no block |
| a fail-over | The next server checks all the records since the last snapshot, if it has a copy of their blocks. What only the lost server had is gone, as for a lost object |
| an erasure or an eviction | An eviction waits for the check, and forgets which blocks have passed |
| a token | Nothing |
| a budget | The reads are background work of the database's team. They give way to a new commit's upload after 3 s |

| option | cost | why not |
| --- | --- | --- |
| check before the commit | a round of 175 ms in most first writes | the first transaction's p99 is the main job |
| check every block that the wake has read | about 30 MB for each session that writes | a block that no commit changed can't lose one. That was [wrong for upper pages](#the-second-reading-upper-pages) |
| read only the slots and interior pages again | three small requests a block | the tier can hide a garbled leaf too, and upper blocks need their seal |
| read the changed pages through an empty cache | fetches again all that a cold wake has just fetched | |
| **chosen:** changed groups, after the commit | a block for each changed page outside the wake set, once in 15 minutes | |

A settled head stores its whole manifest afresh, so a garbled manifest needs no such check.

**Tests.** `hidden_damage` has three. Without the check, the two that garble a slot lose their row.

## The second reading: upper pages

[A tester](../../measurements/seals-and-slots-tested.md) found that the check holds for every changed group, and that it missed the way down to one.
An upper interior page that the wake set has no room for lies in a bucket, which a commit below it doesn't change. An outline hid a flip there, and four commits of four gave `DAMAGED` after an eviction. 0.3.0 refused such a commit.
That takes about 30 GB, or a schema that fills the wake set.

**Fix.** The check also takes the buckets of upper and wide pages that the wake set lacks, if the server has the block or its map in memory. A database whose wake set has them all pays nothing.

| option | why not |
| --- | --- |
| every such bucket that the tier has | On paper, hundreds or thousands of requests for each wake that writes |
| find each changed group's ancestors | On paper. Nothing points upwards, so each such wake would read and parse all upper pages |

**Left.** If that map leaves memory before the wake goes quiet, as in a restart, the bucket isn't checked. The cost at 50 GiB wasn't measured.

**Test.** `and_one_below_an_upper_page_that_the_wake_set_has_no_room_for`.

The author of the first check read that fix. It only adds blocks to those that are read, so it can cost time and bytes, but no answer.
