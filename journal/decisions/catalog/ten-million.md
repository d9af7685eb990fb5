# Ten million databases in one Raft group

## The question for real machines

How many creations and wakes does the catalog take over a real network, and does it still at ten million databases?

One machine has shown 1,000 branches a second for 15 s, with no slack, since every role shared its cores. The catalog alone took about 3,200 wakes a second on two cores a member.
Its disk can't hold ten million heads beside three catalogs, and its packets are nearly free. A fifth of the leader's CPU is system calls even there.

The smallest cluster that answers it has three members of eight cores, and enough of each other role that none of them is the limit at 3,000 cold wakes a second, which take about 25 cores.

## The cluster

26 virtual machines with 101 cores: three members of eight cores, five gateways that also ran the generators, four each of log nodes, page servers and computes, and six stand-in stores with the default latency and errors.
Round trips took about 2 ms, through tunnels that use the machines' own cores. One member's processor did the same work in 0.6 of the others' time, and it led unless a row says otherwise.
The binaries had no link-time optimization. Every figure is one run. The cluster also served to try each change below, while `count` went on filling it.

## Creations

A creation is a branch of a tiny template, and four commands. The table grew throughout, which works against each later row.

| | databases | creations a second |
| --- | --- | --- |
| f13adf4, with a slower member leading | 0.6 million | 2,300 |
| applying on a draft beside readers, four entries in flight, and packing on four threads | 0.7 | 2,600 to 2,800 |
| that, unpacking blocks ahead, and asking the cache before the recent changes | 1.1 | 2,800 to 3,000 |
| that, and a full table of changes waits for one flush instead of two | 1.5 | 3,100 |
| the same, with the faster member leading | 1.8 | 3,800, with the followers falling behind |
| followers that hold the leader back | 2.7 | 3,400 |
| larger flushes | 6.2 | 2,200 to 2,400 |
| that, and syncing beside the flush | 7 to 8 | 2,900 to 3,300 |

My first guess was the lock: readers parked every worker while an entry was applied. Removing that gained a fifth, and left one thread applying at 65 to 70 µs a command, with a flat profile of cache misses.
Huge pages changed nothing, since the allocator already had them. Larger flushes showed no gain of their own. Beyond five million the limit is the flush, since each random id has a page to itself.

Two faults showed that one machine never had, because its members are equally fast:

- A follower acknowledged entries as it stored them, and applied them later. Under a faster leader it fell 700 databases further behind each second. It now delays its answer while over 2 MiB is unapplied.
  A limit of 5 s on that delay stopped creations when the only other follower's table hung, so it is half a second.
- The log was cut every 4 MiB, which is a second or two, and a snapshot took half a minute. The slowest member got one after another. The leader now keeps its log for a member until that would outweigh the table, or 128 MiB.
  Under a flood the slowest member still needs a snapshot now and then.

## At ten million

Five teams had two million each. Each list was whole, and took two to three minutes. No request failed in any row. Waits are the worst of five generators.

| | goal | measured |
| --- | --- | --- |
| 3,000 cold wakes a second for a minute, each of a tiny database | p99 of 1 s | 296 ms; others' commits 24 ms |
| 6,000 a second for 55 s | carried | **missed.** Carried until suspends began, at 30 s. The catalog then took 8,900 commands a second, so about 4,400 wakes. p99 was 31 s |
| 300 branches a second through one gateway for 45 s, to the verified write | p99 of 1 s | 864 ms; others' wakes 559 ms, and commits 37 ms |
| 1,000 a second through five, for five minutes | p99 of 1 s | **missed.** The rate held, at 15,800 commands a second, with a p50 of 1.6 s and a p99 of 6.2 s; others' wakes 1,019 ms, and commits 21 ms |
| the same for 45 s, with two templates, at three million | | 1,042 ms, on the one generator that was read |
| store requests for a branch | 8 | 7.0. The bucket levelled off within a minute |
| a member restarts, with nothing cached | 30 s | 38 and 46 s. Reading the file in order first made the second 17 s, so a member now does that |
| a member restarts on an empty disk | | 50 s |
| a rebuild with every catalog disk empty, on a slower member | 10 minutes | **missed:** 15 min 10 s, with no findings and 1.1 GB of memory |
| the table on one member | 1 KB a database on all three | 3.1 GB, or 978 bytes on three. The leader's file had grown to 7.3 GB |

A file grows while a base or a snapshot is read from it, since no page that was freed meanwhile can be used again. It keeps that room.

The rebuild took 290 s to read and replay the backup and pass over it, 118 to list the store, 78 to choose where to look, 206 to raise each row, 191 to load the members and 27 for its first base. All but the last two ran on one thread.

## One group, or several?

One group holds ten million and the fleet's 3,000 wakes a second. It has no slack at 1,000 branches a second, and doesn't carry 6,000 wakes. Three smaller changes come before a split, and none is built:

| limit | change | expected |
| --- | --- | --- |
| a branch's life is 16 commands, and one thread applies 16,000 a second | six of them are the audit log's. Write routine calls to the store in batches | 1,600 branches a second |
| a wake and its suspend each rewrite a page of the table, and a member flushes about 9,000 such pages a second | keep awake databases' rows in a small range of their own, and write a row home only when it suspends | 8,000 wakes a second, by then at the applier's limit |
| a rebuild passes over the table eight times on one thread | give ranges of ids to several threads, and send the members a snapshot | 5 minutes |

Beyond those, the catalog must be split. A hash of the database's id would spread one team evenly, but a branch, its ancestors' pins, its name and its team's quota change in one command.
Groups that each own whole teams keep every command within one group, and a token already names its team, so URLs and tokens needn't change. The admin's names and the fleet would stay in a small first group.
A hundred million databases would then be ten such groups. One team would still be limited to one group's rate, so a split doesn't replace the first change above.
