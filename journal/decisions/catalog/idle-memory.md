# Is an idle database's memory a cache or a leak?

**Problem.** The first run with 400,000 idle databases showed 977 bytes of memory for each, and 38 KB for each of 30,000 that had woken
and slept. The goal is under 100 bytes beyond fixed caches. One total can't tell a cache that is filling from something that grows for ever.

**Smaller caches** (16 MiB on each compute and page server) cut the 38 KB to 12 KB. That is still 350 MB for 64 MiB of cache, so it settled nothing.

**The slope** did. One cluster was kept running while fresh databases were created, written once and left to sleep. Anonymous memory in MiB, summed by role:

| databases slept | 0 | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 |
| --- | --- | --- | --- | --- | --- | --- |
| computes | 22 | 186 | 199 | 199 | 211 | 217 |
| page servers | 24 | 128 | 139 | 157 | 177 | 191 |
| log nodes | 44 | 68 | 68 | 68 | 68 | 68 |
| computes, with the allocator purging at once and no huge pages | 6 | 96 | 103 | 107 | 108 | 106 |
| page servers, likewise | 6 | 55 | 64 | 73 | 78 | 80 |

Nearly all comes with the first 10,000, and about half is what mimalloc keeps back. With that turned off (`MIMALLOC_PURGE_DELAY=0`,
`MIMALLOC_ALLOW_THP=0`) the computes are flat, and the page servers' growth falls from 9 MiB a round to 2. With the default allocator the page servers were still
rising by 1.4 KB for each database at 50,000, and the run was not taken further.

It was later taken to 160,000, with the same small caches and the default allocator. From the 80,000th database to the last, the page servers grew by 18 bytes for each, and
all roles together by 141, of which the catalog's cache was 181 and the computes and the gateway gave some back. So the 1.4 KB was the allocator still settling, and nothing needed fixing.

For databases that never wake, the three catalog members took 300, 464, 449 and 477 MiB at 200,000, 400,000, 600,000 and 800,000. No other role moved after the first step.

**Decision.** The allocator's defaults stay. What they hold back is bounded by the peak, and their cost in speed if turned off was not measured.
