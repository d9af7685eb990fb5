# The whole, at full size

## The question for real machines

Does the whole hold with 300 storage machines, 400,000 databases among millions of small ones, 20,000 writers, and a storm with whole sessions in it, when a zone is lost at the peak?

One machine has shown that storm beside 2,000 writers, and a zone's loss with 18 nodes and 600 databases. It can't show what matters here: a lost zone touches every awake database at once,
so the catalog must take over or roll over some 35,000, on a table that doesn't fit its cache, while 600 nodes look for it. The last run at this size had no disk tier, no homes, no balancer and no fence.

The databases are made on 53 machines first, and the other storage machines join only for the run.

## The cluster

359 virtual machines with 868 cores, in three zones, with round trips of 2 ms and TLS between nodes. The build was a release of 211bddc.

| role | machines |
| --- | --- |
| log node and page server | 300 of 2 cores |
| gateway and compute | 18 of 8 cores |
| catalog | 3 of 8 cores |
| stand-in store, outside the zones that fail | 32 of 2 cores |
| generator | 6 of 6 cores, each with a gateway in every zone |

It held 8,484,416 databases. 400,000 were copies of 1, 3, 10 and 50 GiB, which share their bytes on the stores' disks. Nearly all the others were tiny branches, and time ended their making, not room.

```sh
tidewell-load --connections 15000 faults --streamed --compressibility 32 --sizes-mb 1024:30,3072:35,10240:28:shop:wiki,51200:7:wiki \
    --population 400000 --wakes 30000 --seconds 60 --writers 20000 --sessions 60 --session-mb 1024 --cases none --peak-at TIME --run NAME --shard I/6
```

## The answer

Each column is one run, as p50 / p99 / longest in ms. The lost zone's processes got SIGSTOP at the peak, and never came back. At full size it held the catalog's leader.

| | no fault | a zone lost | a rehearsal of that loss: 12 storage machines, 3,000 wakes and 4,000 writers; worst generator |
| --- | --- | --- | --- |
| cold wakes | 361 / 591 / 1,254 | 395 / 4,538 / 50,823 | 366 / 946 / 2,277 |
| commits | 9.1 / 43 / 288 | 10.2 / 3,332 / 44,499 | 6.4 / 132 / 2,382 |
| first pages after an import, p50 / longest | 1,955 / 4,387 | 1,991 / 47,055 | 1,844 / 2,957 |
| commits read back from cold | all | those of three generators in six | all |

**Without a fault, wakes and commits hold.** First pages take twice as long as on one machine. A guess is that two cores and a tunnel can't fetch a session's 400 MB quickly enough.

**With a zone lost, it holds only in part.** Every request was answered, and no answer was wrong. A member led within a second, 8,500 writers' terms rose, and from the sixth second the commits' p99 was under 50 ms again. Two things failed:

- Some databases waited 10 to 50 s. About 2,000 commits ended after the storm had, which suggests under a hundred writers. The slowest wakes were those under way at the loss, and four of the six traces that I read spent 13 to 24 s waiting for the log.
- At least three databases refused `suspend` for five minutes, with "the database's compute can't stop it yet". Each stopped its generator's check, so half of the run's commits were never read back. The other half were all there.

The cause of neither is known. I gave the cluster back before I had read the generators' output, so those databases were never inspected, and the storage machines' logs are gone.
The balancer began about 3,600 moves between log nodes in the half minute after the loss, but the traced waits had begun before its first.

Two leads remain. The leader logged a stuck roll-over for four databases, 153 s after the loss. By reading, a writer's [audit of its old segment](../../crates/protocols/writer/src/audit.rs) holds up both a roll-over and a suspend,
and waits without limit for a silent holder. And with one member dead, a writer's new segment needs three answers from a fleet that is all rolling over at once. Neither has been tested.
