# Cold writers pushed a page server past its budget

An independent tester started ten cold writers of 500 MB on a budget of 1,024 MB. The page server peaked at 1,359 to 1,386.

**Causes,** from the tester's profile of the heap.

- The writers kept the link crowded by themselves, so each missed leaf became a map and a request of its own.
- The allocator believed in huge pages, and returned only whole stretches of 2 MiB.
- A page that waits for the store takes 50 to 80 KB, and nothing counted that, or the groups of fills.

**Fix.** A large prefetch fetches no maps, and the allocator is told that there are no huge pages. A prefetch's read that needs the store takes room first, from a twelfth of the budget. The groups of all fills share another twelfth.

**What failed.** At first every read that lacked a block in memory took room. So a read whose group was on its way, or in the tier, queued behind those that waited for the store.

| ten writers | 0.4.0 | every such read | not if on its way | nor if in the tier, as kept |
| --- | --- | --- | --- | --- |
| 500 MB each, on 1,024: peak | 1,359 to 1,386 | 982 | | 980 |
| 150 MB each, on 384, for 8 s: commits | 720, 256 | 80, 31 | 243 | 293 |
| the same: peak | 390, 599 | 370, 373 | 374 | 455 |

Each figure is one run, on four cores of a saturated machine. The run with 31 commits had the allocator's old purging, which ruled that out as the cause.

**Cost.** On a small budget, cold writers may start more slowly. The runs vary too much to say by how much.

**Left.** The budget is held by these rooms and by measuring the rest, so it isn't exact: reads of the tier, and 32 pages of each call, take no room. Writers of 8 GiB weren't run again, and nor was [the storm of large databases](bug-slow-wakes-pass-the-page-servers-budget.md).

**Test.** `ten_cold_writers_keep_within_a_twentieth_of_the_budget`, in which 0.4.0 took 1,145 MB.
