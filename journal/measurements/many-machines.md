# Runs on many machines

The results are among [the earlier figures](earlier-figures.md#many-machines). The target ran three times over: on 111 machines with tiny databases, on 60 with the full sizes,
and on 351, of which 300 were for storage. Each found a limit that the one before could not.

## The first runs (438d3a2)

111 machines of 2 cores, with databases of 64 MiB, since larger ones failed in set-up.

| | then | at 7644ba1: the storm on 60 machines, with the full sizes |
| --- | --- | --- |
| cold p99, by key / index / transaction, ms | 793 / 950 / 862 | 575 / 596 / 599 |
| the writers' p99 | 20.7 | 31.5 |
| a warm wake's p99 | 653 | 46 |
| commits, as a share of linear | 84% on 30 machines, 73% on 93 | 104% on 30, 107% on 57, 95% on 84 |

Between them came [few peers for each node](../decisions/wakes/few-peers.md), and a barrier for the load generators. The barrier may be all that cured the warm wake: the shards had run on a
timetable, so one could be measuring while another evicted. That timetable also cost one generator its start, and put a partition after the load's end. The
two curves differ in their machines as well as their code.

## One store process is not enough

**Problem.** The stand-in has to be many processes, yet a copy must share its source's bytes, or 400,000 copies fit nowhere.

**Options**, none measured against another:

1. Redirects from any store to the right one, so that nodes know nothing. The S3 client can't replay a streamed PUT.
2. Give a copy an id that falls on its source's store. A few templates would then load a few stores.
3. Route by database id in the client's HTTP layer, and have a store fetch a foreign source once. Chosen.

**What failed.** With templates of 1 and 3 GiB, no more than a few thousand copies were made in three minutes. One store had sent 102 GB, where
all the templates together were under 9 GB. Nine stores were fetching each pack at once, as a single GET, which probably outlasted its time limit and began again.
A source is now fetched in 8 MiB ranges, but one small machine would still have to send each large template to every other.

So the large runs avoid it. The templates, 11 GiB stored, were imported into one store on a large machine in 137 s, and its folder was copied to the others before they started.
Passing it down a chain ran at 38 MB/s; sending it to all at once took 58 to 231 s. The 400,000 copies then took six minutes.

## What limits a small machine

A cold wake of a 16 MiB database read 1.8 MB, with its hedges, and a storage machine of one core finished 20 to 35 a second. The first guess was the store, which was sending
260 MB/s. Stores with twice the cores changed nothing. The page servers had a quarter of their core, and the tunnel and the host most of the rest. So the large runs put page
servers on the larger machines, and only log nodes on the small ones.

The wakes' scaling is taken as a storm's wakes over the time until its last answer, so the slowest machine weighs most, and more machines have a slower slowest. That is a guess.
The other suspect is the catalog's leader, whose machine peaked at 82% in the five-unit run, though perhaps during set-up.

## A cut stalls every wake

Three of 31 storage machines were cut off at the storm's peak. Wakes went on for the 1.7 s that it took to declare them dead, and then fell from 250 to under 10 a second by key, for 3 s.
About 3,500 awake databases needed a new page server, and over a quarter of all needed a new segment. The catalog does those first, on purpose, and its leader had two cores.
That reading rests on the timing; the queue was not measured. A tenth of 300 machines would touch the same share of databases, so a larger fleet won't cure it.
It was later [reproduced and fixed](../decisions/catalog/mass-failure.md).

## Uploads that fail are retried for each database

With every PUT failing, 20,000 awake databases made thousands of attempts a second, and at the store's return they all succeeded at once, beside the hot writers' backlog. Commits took
up to a second for the next 10 s. A page server now has [one back-off](../decisions/storage/store-outage.md).

## 300 storage machines

The first storm at that size failed, in a way that neither 60 machines nor 1,000 nodes on one had shown: the catalog's leader had no CPU left. It was 85% busy before any load came.

| cold p99 by key / index / transaction, and the longest wait, in ms | catalog on 2 cores | on 8 cores |
| --- | --- | --- |
| 9ee9daf | 4,477 / 4,620 / 4,665, and 47,710 | 590 / 615 / 617, and 998 |
| 05b4352, with [fewer packets](../decisions/catalog/leader-packets.md) | 627 / 675 / 659, and 947 | |
| 9ee9daf, with the four faults | | 743 / 820 / 873, and 3,000 |
| 05b4352, with the four faults | | 820 / 961 / 1,016, and 4,041 |

Moving the members to larger machines showed that nothing else was wrong. The cure for small ones has a price: slower heartbeats added about a second to the longest wait after a fault, and
a warm wake's median went from 21 to 27 ms. It was kept, since the other choice is a catalog that collapses at the size it was designed for. The few waits of over 40 s in the first run were never explained.

The leader's machine had 832 threads, which I took for a leak of blocking tasks. They were the tunnel's.

On 60 machines, cutting off a tenth had stopped every wake for 3 s, and the last database came back after 6.9 s. With [that fix](../decisions/catalog/mass-failure.md), wakes kept their rate through the cut.

## Hot writers need many gateways

With 8 gateways of two cores, 200 hot writers got 276 of their 400 MB/s, and 320 got 219. Requests' bodies stalled for over 30 s on their way from the generators, and were refused as too slow. An outage of uploads
with 60 hot writers ended the same way, once they began to catch up: light writers on those gateways waited up to 38 s.

The guess was that the tunnel drops packets when hundreds of connections send at once, and that TCP then backs off. Losses were not counted. With a generator, a gateway and a compute together on each of 141 machines, no
body stalled, even with the cores full, and 1,410 writers got 93% of their rate. That layout also has 18 times as many gateways, so it supports the guess without proving it.

In the outage run on that layout, 26 of 20,141 deletes in the clean-up ended in 404. By reading, those were the load tool's own repeats of a delete whose outcome was unknown. It now forgives that case and no other.

## The scaling curve, again

The first curve, at 7644ba1, had wakes at 58% of linear, measured against one run of one small cluster. Seven runs on four such clusters gave 74 to 107 wakes a second, so one is no yardstick. The second curve
differs in three more ways: a storm of 2 s in place of 10, so that the cluster is saturated from the start; a catalog of 8 cores for the largest size; and newer code. Which of them matters most was not separated.

## 1,000 nodes on one machine

The first try, on cores that were already overloaded, came up in 33 s. The catalog then went through 14 terms in four minutes, which is why elections
[back off](../decisions/catalog/catalog-elections.md). [few-peers.md](../decisions/wakes/few-peers.md) has the later runs, and what grew with the fleet.
