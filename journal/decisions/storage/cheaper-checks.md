# The same check of seals for fewer trips and bytes

[The rule](checking-under-commits.md) was accepted only if wakes got no slower and hot writers kept their rate. This measures its cost, and takes away what proved nothing more.

The figures are from optimized builds, and 0.4.0's release build, on four cores of a machine at a load of 50 to 80. Each is from one run. So the counts are sound, and the times are rough.
The database has 300 MB, half of it a full index on random keys. The store takes 150 ms for the small cases, and 50 to 300 ms for the others.

## What was wrong

| cost | cause | change |
| --- | --- | --- |
| On real machines, checks made a third of all reads after a zone's loss | A hot writer's first 1,024 statements left 1,000 random leaves in its hot set. Its first checkpoint made those copies stale, which has the group of each read | A lesson stops taking the pages of writes once those have fetched 64 |
| A suspend took a trip more | The check began once the head was stored | The upload tells of its snapshot before it sends the head, and the reads go beside that |
| A branch of a busy database had 88 MB read, and then 57 MB twice more | The parent's checkpoint made its groups count as changed again, and the branch knew of no check | A check leaves out what an earlier one read after the last commit that rests on it |
| A head that drops copies took two trips | The upper pages and the other copies were read in turn | One round |
| A writer that waits for its fill counted as quiet | It makes no commit | A quiet check gives way to a fill, and is made when that has paused for 2 s. This is from reading, and only a scene shows it |

We first blamed the last of these for the reads on real machines. A log of each check's bytes by its cause showed that they were all for dropped copies.

| | 0.4.0 | before | after |
| --- | --- | --- | --- |
| checked for two hot writers of 1 GiB, in their first 45 s | 0 | 106 and 113 MB | 10 MB |
| a cold insert's suspend, mean of eight | 1,367 ms | 1,454 and 1,364 ms | 1,072 ms, and 1,242 before the change to lessons |
| the same with 300 kB more, mean of four | 1,190 ms | 993 and 1,093 ms | 774 ms, and 751 |
| a branch after one row | 526 ms | 586 ms | 582 ms |
| a branch after 5,000 random rows | 621 ms | 1,381 ms, 105 MB checked | 1,546 ms, 104 MB |
| checked after that, for one more row and the sleep of both | 0 | 131 and 137 MB | 48 MB |

The suspends take four to nine trips in every build, and how many depends on where the row lands. The check's own is one.
`branches --rate 50` took 415 ms for a branch on 0.4.0, and 418 ms with an interim build, at the median. It made 9.0 and 9.9 requests for each. `writers` made no read in either.

## Why the rule holds

- **Reads ahead only excuse.** They are made after the head's last commit. The check itself still finds its way through the stored head, leaves out just those pieces, and is the only one to act on damage or to count commits as covered.
- **An earlier check excuses only pieces that it read,** and none on the way to a page that has changed since. If the records of the later commits aren't at hand, it excuses nothing. A branch goes by its parent's checks only on the server that made them.
- **A head whose check gave way to a fill** still has its dropped copies checked, and is due at once. A sleep and a branch never give way.

| option | why not |
| --- | --- |
| check the recorded snapshot beside the whole upload | On paper. It reads the blocks that the checkpoint merges, and an insert into a full index usually makes one |
| count the commits as covered from the reads ahead | On paper. If the upload failed, the next would keep blocks that this one had merged |
| take a branch's commits as checked | On paper. The parent's check is skipped if its server is gone, and the wake set's copies outlive that |
| end a quiet check at the next commit | On paper. A large check would never end for a database that commits every 25 s |
| have a check wait until the tier has been told its era | It mended nothing. See below |

## A scene that passes by chance

With a first form of the limit on lessons, `also_if_its_page_server_restarts_before_the_check` lost its commit on 11 of 20 seeds. That form also counted new pages, and so kept a root out of the hot set.
The scene drains the other page server so that the database finds its disk again. But a restart ends a drain, and on those seeds the database went to the server that had no cache. Only the hot set's copy had saved the commit there, which the [manual](../../../docs/disk-tier.md) doesn't promise.
The scene is unchanged, and passes on the eight seeds that we ran. On about half of all seeds it doesn't test the tier.

## Left

- **Large checks still slow cold wakes on a full link.** At 200 MB/s, four suspends checked 234 and 301 MB. Beside them a cold row's median was 399 and 394 ms, against 297 and 315 on 0.4.0, and that of eight rows 543 and 537 against 434 and 467.
  Checks are background reads, so they pass no awaited read in the scheduler, but each keeps up to 32 MiB on the wire. One smaller room for all of a server's checks on a narrow link hasn't been tried.
- A branch after random writes reads every changed group, at about 125 MB/s for each check. The rule needs those bytes.
- A writer that reads its random leaves before it changes them still fills its hot set, and has up to 1,000 groups checked once in each wake.
- The slowest suspends, of 9 to 12 s, are as slow on 0.4.0. They wait for a survey, which reads thousands of blocks singly.
