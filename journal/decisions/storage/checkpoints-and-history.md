# Checkpoints, history and deletion

## The problem

Four needs pull apart. A wake wants one object. A writer of one commit a second may make under two PUTs a minute. Any position of the last day must be readable. And deltas must arrive in the same round as the group under them, though a record names only page numbers.

## Options

These were weighed on paper. Only the last was built.

| design | why not |
| --- | --- |
| Delta layers sorted by page and position, as history and read path at once | Which pages a group holds is known only once it has arrived, so its deltas would cost another round. Every read would also filter by position, and hot pages' versions could never be collapsed |
| Whole images of changed pages, indexed in the head | A 61-byte update becomes 2 KB, ingest has to fetch base pages, and a changed leaf is a third round |
| Runs of deltas sorted by group, with a sparse index for each run | It works, but every group pays a request for every run. Exact extents for each group are as small, and let each stack merge at its own pace |
| **Snapshots of one position, with the log kept as it came** | Stores the log once more |

A snapshot has no positions in it, so differences collapse, and an image layer and a delta layer are one format with one merge. History is an old snapshot plus its records, which no wake touches.
An import, a compaction, a restore and a large transaction are all "a snapshot and some changes give a snapshot".

A head with its wake set is up to a few MB. Writing that for each of 20,000 writers every two minutes is a waste, so an awake database's head holds only new records and points to the rest. It is marked as due,
which makes the catalog keep a page server on it until it has been settled into one object.

## Pins

The first rule was that a head's floor stays at or below every pin. Then one old branch would keep all of its parent's later history for ever. Now a head lists the pinned positions that it keeps below its floor, and a branch holds one epoch.

That opened a race, found while writing the rule down. A pin placed exactly at the floor, after the page server has read the pins, is accepted. Its holder may be reading the previous head, where that position belongs to the epoch that the new head closes.
So an epoch that ends at the floor survives the head that closes it, and goes with the next. Keeping such epochs for good would have left each idle database with one checkpoint's garbage.

Deleting garbage must not itself make garbage, or an idle database never becomes idle. So the last visit writes no head: it records the same object with a new due time.

## Mistakes caught before they ran

- Trim notices were first sent on the swap's reply. The last swap of a suspend also releases the database, and the pushed row could overtake the reply and cancel the task. They now follow any row whose uploaded position has risen.
- Blocks cut from one large answer share its buffer. The one that stayed in the cache would have held 20 times its weight, so they are copied.
- A checkpoint first dropped merged blocks from the cache at once, while readers still used the old snapshot. They now go when its head is recorded.

The model test passed at its first run, and then on 400 seeds.

## Records beside checkpoints

At first a database's uploads were in series, so its log wasn't trimmed while a checkpoint went up. With PUTs throttled to 2 MB/s, four hot writers went 70 s without a trim.
Smaller checkpoints would have kept the series, but each one carries a wake set and a table of groups. So a large checkpoint is now made beside the uploads of records, and a later head takes it in.

By then the records have run past it. The obvious thing is to cut the epoch at the checkpoint, and that loses data: a branch made meanwhile at a later position uses the *old* snapshot's packs,
but its pin would fall in the new epoch, and the old would expire under it. This was found on paper. The chunks after the checkpoint now belong to both epochs, so such a pin holds both.
Two epochs can then end in the same chunk, which was the key of their records in the cache.

The simulator first failed with "no progress". It polls the keeper once a tick and only then drives its runtime, so a checkpoint beside the keeper probably never got to run its tasks. It now
puts a checkpoint off for a while, and then runs it to its end within one step.

## Volumes

Every head repeats the ledger. By arithmetic, not by a run: a day of a 2 MB/s writer is about 43,000 chunks and 30,000 packs, or 5 MB in each head, and history keeps the heads that hold snapshots.
A writer of one commit a second would carry 50 KB of ledger beside 9 KB of records. Old epochs now move to volumes of 128 entries, with the objects that they were the last to use.
A volume comes back whole when its first epoch leaves the window, so the rules for pins and garbage still see one ledger and didn't change.

A restore uses old packs again. One pack could then be listed in two volumes, and the first to come back would delete it under the second. So a restore takes every volume back first.

The model test passed with that rule removed, and with epochs cut at the checkpoint too: its sixteen seeds tell neither story. `tests/history.rs` tells both, and each fails without its rule.

## Leaks

| leak | what closed it | rejected |
| --- | --- | --- |
| a PUT that lands after a deleted database's last listing | the tombstone stays for one more visit, half an hour later | listing the whole bucket now and then: an idle cluster makes no requests |
| an import, copy or branch whose gateway dies | a tombstone made first, with a time to lapse. `Create` replaces it only if no page server has been assigned | the same |
| a multipart upload that nobody finishes | an empty marker with its id, written before the first part | no multipart uploads: a copy of 50 GB would take thousands of calls. The S3 client can't list them |
| a restore's pin, which lasted until the next suspend | the page server drops it, since the record names it | the catalog's doing so: the pin is made before its position is known |

One is left: a node that is frozen past the last listing, sends its upload, and is killed before it looks at the row. Nobody alive then knows of the object.
A note on its own disk before each upload would cost a sync, and goes with the disk. Listing `db/` whenever a silent node comes back misses one that never does. Keeping tombstones until every such node
is back lets one dead machine hold them all. What leaks is the requests that were in flight. [A later fix](../../bugs/0.3.0/bug-late-upload-leaks-an-object.md) closed most of it.

## Ageing

The first ageing benchmark added one to a counter in random rows. That can never make a group fall due, at any rate: differences to the same bytes collapse, to about 7% of a page's image, and
a rewrite starts at 25%. The first guess was that it needed a higher rate, and 4,000 a second only overloaded the database's one write lock. The benchmark now turns each row's text by a character.

Its updates had a p99 of 3.2 s from cold, for two reasons. Only 32 waiting writers could scout at once, which fetches 180 groups a second against 500 arrivals. And a checkpoint wrote thousands of
small blocks at once, of which the disk cache took 16 and dropped the rest, so each group's next read went to the store while it held the write lock: 250 such reads a second in one run. Checkpoints now wait for the cache.
With 32 scouts, the heavier benchmark's first minute had a p99 of 18.6 s; with 256, 440 ms. Later minutes still had a p99 of 1.7 s on a very busy machine.

That was traced at a thirteenth of the size: 400 MiB, with every cache cut in proportion, and the nodes' counters read every 12 s. The page server makes about one store request a second until the ageing table nears the size of its disk cache.
Then it makes 40 to 60 a second in some spells, probably because a checkpoint's new blocks lie there beside those that they replace. Each miss holds the write lock for a trip to the store, and 500 writers a second queue behind it.

| later updates, run side by side | p50 | p99 |
| --- | --- | --- |
| a disk cache of 160 MiB, about the stored size | 3.3 ms | 471 ms |
| 480 MiB | 3.0 ms | 100 ms |

So a database that is updated at random needs a disk cache of well over its stored size. The rest of the 1.7 s is put down to the machine, on which such a queue drains slowly.

Two faults turned up on the way. The first 96 fetches after *every* checkpoint counted as a wake's, and were not kept on disk; mending that made no difference that these runs could show.
And a burst of reads from the disk cache started over 100 threads, whose heaps took the page server to 933 MiB with 60 MiB of cache. With 16 reads at once, into the caller's buffer, it peaked at 550 to 640.

The lone writer's 2.9 PUTs a minute were mostly the catalog's: each report of usage set off a backup. Those now wait for the next other command, and the whole cluster makes 0.8.

## Premises

`a_restore_that_outlives_its_pin_is_told_the_window` timed out in 9 of 640 runs side by side, and in 16 of 400 on a busier machine. The first guess, by reading, was a swap that had been timed under the old window.
That race was real, but three stuck clusters showed another: their heads had no due time at all, where the old window would have given a day. A visit reads the pins, and a pinned epoch has no time to expire.
If the pin goes before the visit's swap, the swap replaces the mark that the pin's end left, and nobody comes again.

The opposite race lost data. A head made under a short window raised the floor after a longer one had been acknowledged.

| option | why not |
| --- | --- |
| Raise the generation in `Configure` and `Unpin` | It changes what a stored Raft log replays to, and each pin's end would restart an upload |
| The page server compares after the swap | An idle row's swap releases it, so a crash there loses the mark. The floor has risen by then |
| Refuse a swap unless the row's version is as read | Each report of usage would fail an upload, and pins aren't in the row |
| A visit claims the mark first, and no swap clears one | A command more for each visit, and a pin that no head was recorded under leaves no mark |
| **The swap names its premises: the window, the pinned positions and the pinned uploads** | A few bytes for each pinned position |

The catalog compares them with what holds at the swap. It is a new command, and the old one remains for the logs that hold it. The test, unchanged, then passed 1,300 runs of 1,300, 16 at a time.

## Known and left

A hot writer's bytes go to the store twice, as records and as pages. Chunks are stored as the records came, with only their own LZ4.

An abandoned large transaction marks the head as due, and a later upload of records replaces that mark. Its objects then wait for the next visit, which every head but a database's first brings about.
Those from before the first head [keep their pin instead](../../bugs/0.3.0/bug-upload-abandoned-before-the-first-head.md).

**A branch whose pin had lapsed.** A gateway's pin lapses if it is frozen, or its clock is far behind. `Create` then checked only that the position was still in the history, which it can be under
a newer checkpoint, after the packs that the branch names have become garbage. Pinning again would only have narrowed the gap. Now the command that announces a branch makes its pins and answers with
the head to use, and the pins go only with the tombstone, after which `Create` is refused. A copy needs no such care, since it fails on a pack that is gone, and a restore is resolved under a pin of its own.

## Restores in a row

A test suite that resets its database after each test made 150 restores in seconds. Each took two heads, one for the test's own commit and one for the restore, so the next branch waited 90 s.
Making restores wait would have passed that 90 s on to the suite. But nothing is built on the records just before a restore, so they need no checkpoint, and restores to one position can share a snapshot.
One head now takes a whole run, and a restore waits only while 16 are unuploaded. On a busy machine and a debug build, the 150 tests took 9.4 s and the branch 0.6 s. The two changes were not measured apart.
