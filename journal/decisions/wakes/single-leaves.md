# Outlines, and single leaves from the store and the tier

**Problem.** A first page needs 45 to 140 leaves, or 0.3 MB. Each leaf cost its whole group, which is 200 KB to 1 MB. So a session at 8 GiB fetched 167 MB on a full link and 463 MB on a free one.
A hot writer had the same fault one level down: each missed leaf read about 100 KB from the tier.

## The design

A block begins with its *slots*, which say where each page lies. Whoever has a group's slots can read one page of it, from the tier or from the store. The slots come from one of two places:

- a block that was read whole, which leaves its slots in memory;
- the pack's *outline* on the page server's disk, which has the slots and the interior pages of each of its live blocks.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where an outline is stored | only in the tier, under a key of its own beside the pack's | At the end of each new pack. Packs of earlier releases need a derived one anyway, so that would be a second mechanism, and a change of format. It would save two requests a group, or under a cent for 8 GiB |
| how it is derived | two small reads of a large bottom block, checked against the directory. Other blocks are read whole | Reading every block whole checks its seal, but a lost disk would then read all of its databases: 15 hours at 100 MB/s |
| how a page's group is found | as ever: its parent's group says whether it still has the page | The directory for each page. A sheet expands to 80 KB, and a first page touches most of them |
| upper blocks | read by their slots too | Whole, as before. A hot writer's are as large as its bottom blocks |

## Invariants

1. Slots are used only once they have been checked: by their block's seal, or against the directory and then by the outline's own seal.
   Unchecked slots could give a wrong page with a right checksum, since a page's checksum doesn't cover its number, and a lost slot of an upper block would uncover an old image.
2. A page that was read alone must match its checksum once its layers are folded. Any failure reads the group whole, which has the last word on damage.
3. An outline holds only bytes of an immutable pack. It can lack a block, but never be stale. Losing or damaging it costs only time.
4. A page that came from an outline relies on its pack like any other, so a commit still waits for the store to confirm that.
5. Checks, exports, checkpoints and the test before a restore read whole blocks, so they see every seal.

| event | what it does to outlines and slots |
| --- | --- |
| a restore, or a branch | It may bring back blocks that an outline lacks. Those are read whole, until the outline is derived again with them |
| a fail-over | The new page server has no outline, and reads whole groups |
| an erasure, a deletion or an eviction | The outline's key is under its owner's prefix, so the tier wipes it with the rest. Slots in memory go with the database's cache. Deleting a pack drops its outline |
| a token | Nothing: no client names either |
| a budget | Slots and leaves count in the cache, and their reads go through the scheduler. A block that is asked for many leaves is read whole, which bounds the requests |

## When a block is read whole

| case | why |
| --- | --- |
| more than one page in each 16 KiB of it is wanted at once, or has been fetched from the store | A request costs about that much. Pages of one call are counted before any is read |
| a scan, a small tree or a region asks for it | Their read-ahead names one page of a group, and counts on getting the rest. They say so with an empty route, which earlier page servers ignore. Counting alone would leave a scan one round for each 2 MB |
| the whole block is on its way | A signpost or a neighbour has paid for it |
| the slots came from memory, and the tier lacks the page | Only an outline says which pages are overflow, and each would take a round |

## First figures

One run of 12 sessions at 8 GiB and 200 MB/s, with footholds of 6.3%, on a machine at a load of 90. These are idle figures, and not fully cold ones. Each p99 is the slowest.

| | first page, p50/p99 | later page, p99 | requests | MB |
| --- | --- | --- | --- | --- |
| a new user | 651/1,024 | 687 | 561 | 1.0 |
| after an import | 1,971/2,648 | 1,696 | 542 | 3.1 |

Making a foothold took 18,000 to 19,000 requests, nearly all for its outlines. After an import, a first page waited for about five rounds, and a new user's for two.
A session now uses a tenth of its budget of bytes or less, so wider guesses after an import are the next thing to try.

**Hot pages were to be deleted, and stay.** Without them and the copy of the rest, a fully cold new user's first page took 6,877/10,355 ms against 4,026/5,784, where an import's, which has no hot pages, rose only from 5,001/7,975 to 6,410/8,245.
That run also had [a tighter window](lanes.md#what-was-tried), so it doesn't show each part's share. The head's parts and habits were not measured.

## A hot writer's leaves

One writer inserted 12,000 random keys into an index of 135 MB, with 8 MB of cache on its compute and 16 MB on its page server. The goal is under 16 KiB read for each row, and was missed at first.

| | KiB for each row |
| --- | --- |
| slots in the one cache | 108 |
| slots in a part of their own, and the compute's fill and disk cache; two runs | 34, 41 |
| the same without the compute's disk cache | 46 |
| and with 40 MB on the page server | 31 |
| with misses that never ask for whole groups; two runs | 4.4, 10.3 |

**Wrong guess.** We expected small, often used slots to outlast large blocks in one cache. A flood of blocks seems to push them out before their second use.

About 2,000 whole groups were still read in each run, however many single pages were. We suspected the fill and the survey for signposts. But the reader was the misses themselves, which asked for whole groups while a fill was on.
`a_missed_leaf_costs_little_more_than_itself` now counts these bytes. It saw 128 KiB a row before that change.

## A second reading

A second reader found no way to a wrong page, and [saw none](../../measurements/footholds-tested.md). Two things rested on whole reads, which the invariants overlook: [remnants](../../bugs/storage/bug-single-leaves-are-not-saved.md), now mended, and [the refusal of a commit to a garbled block](../../bugs/storage/bug-outline-hides-a-garbled-block.md), mended too.
