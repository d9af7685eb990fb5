# Hundreds of branches a second

**Problem.** One team got 26 branches a second through a gateway, and a new branch's first write took 1.5 s at p99. `tidewell-load branches` counted 13.4 requests to the store for each.

All figures are single runs on a 32-core machine whose load average was 40 to 200. So trust the counts, and none of the real waits.

## Where it went

| cost | cause | now |
| --- | --- | --- |
| 26 a second | a team had 16 turns, each held through three rounds of the store | 256 turns, held for one |
| a read of the template's head | an idle template has no page server, and a gateway's cache ends with its call | the leader names a page server, which keeps the head. The template's row notes that server, for evictions |
| a read of the branch's head | its maker threw it away | that server keeps it, and gets the first wake |
| reads of the template's packs | caches went by the database that reads | the disk tier goes by object |
| up to two writes of the backup | one piece at a time | [overlapping pieces](overlapping-backup.md) |
| two commands | a read's pin came before the branch's own | only the branch's |
| time in each of a template's commands | they read all its pins, and each branch had one | siblings share one |
| half of an erasure's requests | it listed twice, 2 s apart | it waits 2 s, and lists once |

| at 300 a second, with half of the deletions erasing | requests for each branch | of them GETs |
| --- | --- | --- |
| before (at 20 a second) | 13.4 | 7.9 |
| heads kept on a page server, and one request fewer in an erasure's pass | 7.6 | 2.5 |
| one listing for an erasure | 5.4 | 2.4 |
| the disk tier | 3.1 | 0.04 |
| the same, until the trash has expired and every last listing is made | 7.0 | 0.4 |

A branch's whole life takes about 14 ms of CPU: 5.3 on three catalog members, 3.5 on page servers, 2.3 on computes, 1.7 on the gateway and 1.4 on log nodes.

The simulator has no contention for cores or disks. There, at 100 a second, the wait for a first write and read is 380 ms at the median and 594 at p99. With no kept heads and one piece of the backup at a time, it is 752 and 1,080.
On the busy machine the best run at 300 a second had 757 and 3,705. In a worse one a catalog command took 81 ms and a log's sync 17, and a branch waits for the catalog about a dozen times.
Asked for 1,000 a second through four gateways, it finished 348. Those two rates have yet to be timed on a quiet machine.

100,000 children of one parent were made at 843 a second, and 500 of them woke from cold with a p99 of 287 ms. Every link of a chain of 1,000 woke with a p99 of 418 ms.

## Options

| for the head | verdict |
| --- | --- |
| No head until the first upload, and a row that names the parent's | Saves a round and a request. But only a branch's head tells a rebuild without a backup that it exists, and what its log builds on |
| A small head that names the parent's manifest | Saves about 80 KB for each. Heads would become lent objects, in the ledger, the loans and the rebuild. Not tried |
| Write the head beside the catalog's command | Saves a round, but a row could name a head that never lands |
| A cache of heads on the gateway | No eviction reaches a gateway |
| **Its own head, from a page server's cache** | Built. Nothing in the store changes, so garbage collection and the rebuild see what they always did |

| for the pins | verdict |
| --- | --- |
| Counts by position and by object, beside a pin for each branch | Two records of one fact, and a large template's loan is kilobytes for each idle branch |
| **One pin for a position and a loan, with a list of its branches** | Built. A property test compares it with separate pins |

Older commands still make separate pins. Members apply different stretches of an old log after an upgrade, and must end alike.

## Spent ids

Each erased database left a key for ever, which is 1.5 GB a day at 1,000 a second. Forgetting old ones would let an old log disk bring an erased database back in a rebuild.
Taking every old id without a row for spent would let log nodes drop the records of one that a rebuild has lost. So a span of time stands for them, and no span crosses a rebuild.

If the cluster's clock is put back by over 12 hours, the span gives way, so that databases can still be created. The ids that it gave up count as unknown until it has grown back.

## A template that only a cache has

With a sleeping template's objects removed from the bucket, a branch got 201, took a commit, and was `DAMAGED` after its eviction. The last release refused that branch, since it read the head from the store.
A page server now asks for the head's length beside the branch's write. A request for each branch would have made 4.1 of 3.1, so siblings share one for a second. Its packs [are asked for too](../../bugs/0.3.0/bug-branch-of-a-lost-pack.md).

## Wrong guesses

- Decompression was among the largest items in a catalog member's profile, so unpacked blocks are now kept until the next flush. It left the profile's top, but the catalog's CPU for each branch stayed within its noise: 5.0 and 5.4 ms before, 5.3 and 4.4 after.
- Siblings seemed to need a shared cache in memory. The disk tier had made that needless.

## Left

A branch's life is about 18 commands, and six of them are the audit log's. An erasure lists keys and versions separately, twice over, and one listing of versions could do for both.

## On a quiet machine

A release build of f641061 on 32 cores, three runs of `branches --seconds 15 --history 20`. No request failed. Each figure is a p99 in ms.

| | to the verified first write | others' cold wakes | others' commits |
| --- | --- | --- | --- |
| 300 a second, one gateway | 643, 657, 740 | 496, 520, 518 | 7, 8, 16 |
| 1,000 a second, four gateways, computes and page servers | 910, 994, 3,748 | 568, 523, 541 | 33, 38, 57 |

In the third run the host withheld some of the cores' time. So 1,000 a second leaves one machine no slack, and it has not been held for five minutes.
