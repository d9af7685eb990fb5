# Reads queue for a store that throttles, and give up on one that is down

**Problem.** Under `SlowDown`, the client held requests back at random. A read that lost eight draws failed after about 1.3 s, its page server paused for a second, and it began again.
One wake's trace showed six such failures in a row, and 14 s in all, while later wakes took 100 ms. The scheduler saw no queue, so teams didn't take turns and gateways held nothing back.

**Options.**

| option | verdict |
| --- | --- |
| halve a rate at each refusal | not built: one stray refusal would slow a whole node |
| limit the reads in flight to the accepted rate times the latency | not built: long bodies would hold the rate under the store's, and the estimate would follow it down |
| a line that moves 1.3 times as fast as the store accepts | built. Nothing pulls several nodes' shares together, since each keeps its ratio |
| the same at 1.1 times, plus a term in the root of the rate | chosen. A slow node then gains faster than a quick one |

The scheduler gives the line only 50 ms of reads, so the queue stands where teams and classes take turns.

**Result.** 1,800 cold wakes at 150 a second, which need about 315 reads a second, on the `s3` profile with three page servers. One run each, on a loaded machine; p50 / p99 / longest, in ms.

| reads a second allowed | 3674eee | a line at 1.3 | with the root |
| --- | --- | --- | --- |
| 285 | 108 / 2,734 / 4,765 | 131 / 1,914 / 2,483 | 132 / 843 / 2,428 |
| 250 | 450 / 9,525 / 13,957 | 829 / 3,664 / 5,077 | 954 / 3,140 / 3,980, and 911 / 5,162 / 5,840 |

At 250 a perfect queue would keep the last wake for about 2.1 s. The median rises, since no wake jumps the queue any longer.
Two things are left in the tail. A read that meets one of the profile's stalls waits 2 s for its second copy, because hedges are off.
And the slowest traces have no read for their first 3 or 4 s. Their computes had probably moved them to another page server, where they queued again; that was not confirmed.

## An outage

A cold wake hung for 25 s before its 503. Refusing at the first failed read would be wrong twice: a blip should be ridden out, and one page server that is cut from the store should be left for another.
So after 3 s a compute has its page server and one other probe the store, and gives up only if the store fails both. A store that is slow or silent is still waited for.

The first try still took 20 s, since the gateway held the refusal and sent the request again. The compute now says that the store is down, and the gateway passes that on at once.
The rule covers every statement, and not only wakes: one that waits for the store may hold the write lock, and keep out writers whose pages are cached.

## Writers in an outage

A statement waits 3 s for a store that is down, and a writer keeps the lock meanwhile. So five writes to one database were refused 3 s apart.

Refusing all who wait for the lock would also refuse those whose pages are cached. Remembering the outage for the whole database would refuse a newcomer that could have ridden it out.
So only a writer that was in line while a holder waited in vain is treated differently: it gets 50 ms for each page, which is enough for one that needs no store.
