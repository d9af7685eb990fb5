# The disk tier: keep the bytes, and predict less

## The problem

Page servers fetched the right bytes and threw them away. A second visitor, seconds into a wake of a 1 GB database, waited 1,612 ms where the first had waited 724, since the warm-up had left memory.
The disk cache had 2 GiB, a file for each block, and was emptied at each start. It took nothing of a wake's first 96 fetches.

## The design

| question | chosen | not chosen, and why |
| --- | --- | --- |
| a library? | none | Disk caches such as foyer map whole keys to values. This needs any part of a kept range, protection by object, and wiping by database. None was tried |
| layout | one sparse file with a best-fit allocator. A range may be cut across gaps, so nothing is ever compacted | Fixed cells of 64 KiB need 32 million index entries at 2 TB. A ring log copies every resident once for each turn |
| integrity | a CRC and a salted mark in each 4 KiB | One checksum for an entry makes an 800 KB read check 8 MB. Seals alone don't cover a head's bytes |
| index on disk | a table of fixed records, written after their bytes are synced | A journal needs compaction. A snapshot loses all that came after it |
| eviction | a clock over the slots, which passes over protected objects | Two areas would copy a range when its database becomes resident |
| whose entry? | the object's owner's, so a template's branches share it | By reader, as in memory, a thousand branches would keep a thousand copies |
| purging a server that was away | it asks the catalog about what it holds, and the row has the time of the last eviction | Owed messages in the catalog miss a folder that is put back, and a server that holds an ancestor's packs |
| size | two thirds of the room beyond a reserve, worked out each second | A share of the disk's size overfills a disk that twenty servers share |

A model of the index at 2 TiB, with 1.5 TiB of residents and 2 TB of other ranges passing through, stayed 99.8% full with 817,000 entries. It took 109 MB, and 0.52 s to rebuild from its records in a test build.
Its longest insertion took 39 ms on a loaded machine. No real disk of that size was at hand.

## What each change gains

Times are p50/p99 in ms, fully cold, at 1 GB, on the default store, with one page server and 1.7 sessions a second. The machine's load was 70 to 170 on 32 cores.
Each row is one run with 12 to 54 samples, so its p99 is the slowest one.

`sessions --apps tracker,market,accounts --databases 18 --rate 1.7 --days 1 --visitors 2 --visitors-until 12`, before keys were followed ahead:

| | returning | new user | later page | later visitor | write | GETs, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 3674eee | 334/937 | 724/1,507 | 624/2,560 | 1,612/3,658 | 556/1,289 | 408, 280 |
| the tier, without visits and helpings | 358/1,244 | 715/1,356 | 184/1,352 | 470/1,434 | 173/415 | 183, 206 |
| that, without hot pages | **793**/1,678 | 842/1,254 | 158/1,392 | 347/1,371 | 154/475 | 183, 209 |
| that, without hot groups | 404/2,378 | **2,816**/3,559 | 596/1,406 | 1,485/2,437 | 356/1,010 | 415, 165 |
| that, without the bucket's guess | 304/990 | 766/1,285 | 205/1,153 | 476/1,506 | 210/557 | 171, 204 |
| that, with `--warm-mb 256` | 409/2,310 | 1,177/2,503 | 436/1,466 | 1,497/2,703 | 146/986 | 247, 344 |

So hot pages and hot groups stay. The bucket's guess fetched under 1 MB in a whole run, so these applications say nothing of it. It stays, as do sequels and a head's parts, which they never set off.

A larger warm-up was my first guess for later visitors, and was worse. Its bursts probably outran the disk, and left memory before they were written.
What worked is a second step that waits for the disk: once a session has lasted 1.5 s and still reads cold pages, the plan goes on to four warm-ups, eight requests at a time, straight to the tier.

`--databases 12 --visitors 3 --visitors-until 24`, with keys followed ahead and `--disk-write-mb-s 1000`:

| | after an import | new user | later page | later visitor | write | GETs, MB |
| --- | --- | --- | --- | --- | --- | --- |
| no second step | 815/1,162 | 543/630 | 183/400 | 269/532 | 194/489 | 178, 212 |
| **the second step** | 877/1,319 | 584/831 | 26/445 | 41/149 | 17/44 | 138, 377 |
| that, with the default cap of 500 MB/s | 842/1,384 | 604/689 | 60/595 | 46/290 | 30/216 | 151, 391 |
| after 1 s, down to a tenth of the worth | 906/1,381 | 551/797 | 18/407 | 43/70 | 14/34 | 139, 408 |

It costs 165 MB more for a cold wake that lasts, and saves requests. A database that wakes again would have had most of those bytes copied anyway.
The last changes came after these runs: the rest after a slow write, and a limit of 24 such requests for a whole server, whose memory had peaked at 2,132 MB.

The first page after an import is still over a second at p99, in the application whose keys are all random. It has neither heat nor keys to follow, and the tier can't help it.

## Beside a log node

`writers --databases 50 --rate 6 --seconds 6` ran beside a full tier that was fed 4 MB ranges as fast as it took them, on the log nodes' disk. Runs with and without it took turns.
Other work wrote about 500 MB/s to that disk meanwhile, whose own limit is about 1.3 GB/s.

| the tier's cap | runs | commit p50: median, and range | p99: median, and range |
| --- | --- | --- | --- |
| no tier | 8 | 2.5, 2.1 to 14.8 | 17, 7 to 184 |
| 125 MB/s | 3 | 3.0, 2.1 to 6.7 | 38, 9 to 104 |
| 250 MB/s | 3 | 2.2, 1.9 to 2.4 | 27, 17 to 34 |
| 500 MB/s | 8 | 4.6, 1.8 to 16.8 | 53, 25 to 83 |

So this doesn't show that the tier is harmless. At its cap, on a disk that is nearly saturated, it seems to double or triple a commit's wait. It needs measuring on a quiet disk.
Resting after each slow write gained nothing that this noise lets through. Beside real cold wakes, commits took 2.4/8.3 in the storm against 2.7/11.3 without a tier, and 3.0/24 in the first table's sessions against 3.2/28.

## A row from cold

`storm --streamed --population 1900 --wakes 1200 --seconds 20 --writers 20 --sizes-mb 1024:1:wiki`, one run each:

| | by key | by index | a join's next query | GETs, MB | page server's CPU, and other roles', in ms |
| --- | --- | --- | --- | --- | --- |
| 3674eee | 282/501 | 336/534 | 2,111/3,262 | 7.68, 2.76 | 4.7, 5.6 |
| the tier | 277/482 | 333/518 | 775/1,622 | 7.68, 2.76 | 5.8, 6.7 |
| that, without signposts | 293/513 | **425**/690 | 685/1,256 | 6.04, 2.47 | 5.8, 7.2 |

Signposts stay. Roles that didn't change took 19% more CPU, which is the machine's noise, and the page server 24%. So keeping 2.8 MB costs between 0.2 and 1.1 ms.

## Mistakes

- The pace of writes lost the time of each sync, so a cap of 500 MB/s gave 350. Writes may now run 50 ms ahead.
- A database in the trash has no tombstone, so the check against the catalog kept it. A test of a server that was down found that.
- Free sectors were wiped only after a purge. A database whose entries had all been evicted was never purged, so its bytes could outlast its erasure.
- With a head from the tier, a sweep for strays could have deleted older objects after the store had lost that head. It now needs the head in its listing.
- After a rebuild from an old bucket, a database whose head the store had lost took commits, since the tier still had that head. The fault run found it. Each entry now has the catalog's era, and a server uses none until it has heard the present one.

## The tier hid a pack that the store has lost

One object of an idle 6 MB database was deleted from the store, and the page server and the computes were restarted.

| deleted | 3674eee | with the tier |
| --- | --- | --- |
| the head | every statement gives `DAMAGED` | commits succeed, and the next head makes the present rows whole again |
| the pack | a commit to its rows gives `DAMAGED`, unless a compute still has them | that commit and its checkpoint succeed. After an eviction the rows give `DAMAGED` |

In both versions `tidewell check` names the object, and a copy is refused.
Asking the store before a commit would put its wait back into each wake. Dropping what a listing lacks would destroy the last copy.
So a wake that finds old entries lists its keys beside its reads, uploads a missing object again if the tier has all of it, and otherwise refuses commits.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what is asked | one listing for each owner of packs | A `HEAD` at each object's first hit is cheaper, but every write that reached a new pack would wait for the store |
| how the compute hears | a flag on each reply of pages, which stays with its cached pages | A call before every first commit would make a new database's commit need its page server. A flag that ended with the wake let the next wake commit from the compute's cache |
| a commit in the wake's first moments | waits for the listing | Acknowledging it leaves the first test's loss, if the tier goes before the upload ends |
| a template's branches | share a listing for 5 s, which is renewed at half of that | One each would add a round to every branch's first write |

A loss within 5 s of a fetch, or during a wake, is found at the next listing. Memory hid as much in 3674eee.

### A store that can't be asked has lost nothing

The flag at first meant both "lost" and "not checked", and any failed listing raised it. So it cost far more than one round for a wake.
These runs had databases of 6 MB on the default store, at a load of about 120. The last two columns are test builds.

| | 3674eee | the tier, before the check | one flag | **now** |
| --- | --- | --- | --- | --- |
| a write 7 s after a plain suspend: median and slowest of 24, in ms | 10, 18 | 13, 25 | 200, 305 | 20, 114; and again 17, 35 |
| an awake database's write, after its page server restarts in an outage | commits | commits | 503 | commits |
| a wake's write, while only listings fail | commits | commits | 503 after 25 s | commits |
| six branches and their parent miss a pack of 21 MB: MB uploaded | | | 145 | 22 |
| a restart cuts an upload short, and the database is later erased: MB of parts left | | | 16 | 0 |

A reply now tells the two apart, and "not checked" holds up only a wake's first commit. A server remembers a good check across a suspend, for the 15 minutes that it would have counted in mid-wake.
Such a wake still lists its keys, so a loss is found and repaired as soon as before, but a commit in its first moments is acknowledged.

Letting every commit through when the store doesn't answer would be simpler, and would let residents wake and write in an outage. It was not chosen, since a pack that was lost a month ago would then take commits.
The price that remains is one round for a wake that writes at once, after over 15 minutes or a restart. 3674eee took two once its caches had turned over, and none before.

### A commit between a loss and its discovery

For 15 minutes after a good check, commits to a lost pack's rows were accepted. If the tier had only a part of that pack, they gave `DAMAGED` once its copy went.

3674eee promised only that the store "must keep what it has acknowledged", and that a missing object is refused by name. It never checked. Whatever its memory, its disk cache or a compute held took commits for as long as it stayed there.
The tier holds far more, so the same hole was wider. This is an import of 12 MB on real processes. A row was read, its pack was deleted 7 s later in the same wake, and the row was then updated, evicted and read.

| | 3674eee | df1fb434 | now |
| --- | --- | --- | --- |
| the update | commits | commits | commits |
| the read | `DAMAGED` | `DAMAGED` | the new value |

| design | verdict |
| --- | --- |
| log a page whole if its base came from the tier | Not built. The row also needs its leaf's parent, which lies in the same block, and a read fetches all of a group's blocks. So every page that a transaction read would be logged, in every wake |
| put the part back under the object's key, with zeros in the gaps | Not built. Seals would refuse the zeros, but listings would show a whole database, and a bucket's replication would overwrite a good copy |
| wait for a listing in every wake | That was the first design. It took the week's median write from 11 ms to 124, and leaves the hole in mid-wake |
| **save the part beside the key, and look again before a wake's last head is recorded** | Chosen. No commit waits. A wake that commits over 5 s after its last look costs one more listing, which runs beside its upload |

Each saved range is an object of its own, named by its bounds. So the servers of two branches need no turn-taking, and a second look uploads nothing.

**What remains is inherent.** Take two histories, in which the store loses a pack just before a commit and just after it. They differ only in what the store would have answered during the commit.
So a commit that doesn't ask must be accepted in both, and its rows are gone in both if every cache goes before anyone asks. Asking would only move the moment.
The scene `…outlives_a_tier_that_goes_before_that` is the expected failure. Its two neighbours failed before this change, and pass seeds 0 to 29.

## A storm on a quiet machine

Release builds on 32 idle cores, three runs each in turn, of `storm --streamed --sizes-mb 32 --population 1500 --wakes 900 --seconds 6 --writers 50`.

| | 3674eee | 146dc80 |
| --- | --- | --- |
| p99 by key, ms | 499, 510, 521 | 503, 488, 502 |
| through an index | 514, 488, 509 | 490, 502, 529 |
| a transaction | 518, 515, 473 | 518, 514, 506 |
| requests and MB for a wake | 8.3 and 1.92 | 8.3 and 1.92 |
| ms of CPU for a wake | 6.8, 6.5, 6.1 | 7.8, 7.1, 7.2 |
| the page server's part | 3.3, 3.1, 2.9 | 4.1, 3.7, 3.7 |

Waits are the same, but a wake that reads one row costs a ninth more CPU.
