# A lone batch opened groups for a backlog that wasn't there

Computes peaked at 2,060 MB in `tidewell-load sessions` on databases of 2 GiB, against 946 before [groups were opened in batches](../../decisions/commits/each-group-once.md). Looking for that showed this bug, which is not its cause.

**Cause.** If half of a parent's absent children waited in the line, the rest went with them, since a backlog would soon want those. One transaction that touched half of an index's groups thus fetched all of them, and waited for that.

One transaction of random keys into five cold indexes of 380 MB in all, over a link of 50 MB/s. Each cell is one run on a busy machine, in MB from the store and seconds:

| rows | before batches | with the bug | mended |
| --- | --- | --- | --- |
| 600 | 74, 2.3 | 74, 1.9 | 72, 2.1 |
| 800 | 89, 2.6 | 120, 3.0 | 91, 2.4 |
| 1,200 | 117, 3.2 | 183, 4.9 | 117, 3.1 |

**Fix.** Siblings go along only once a second request has joined the line.

**The memory** is the page cache, and stays. The benchmark's nights insert a batch that starts a fill, and evict the database soon after. A fill now comes beside its write and not after it, so more of it arrives first: at 600 rows above, 38,000 pages in the end either way, but 37,000 by the commit against 1,100.
The measured sessions start no fill, and the whole run read 30.2 GB from the store against 32.2. With `--memory-mb 512` and `--cache-mb 128`, the two computes peaked at 931 MB together.

**Test.** `a_lone_batch_opens_only_its_own_groups`.
