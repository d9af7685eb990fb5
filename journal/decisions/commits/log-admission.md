# Who slows when the log fills

**Problem.** When uploads lag, a log node has to take fewer bytes, and the thousands of writers that commit a few hundred bytes a
second shouldn't pay for the few that send megabytes.

**Options.** The first two were rejected on paper.

1. A window on uncommitted bytes, shrinking as the log fills. A commit takes 0.3 ms, so even a window of one record lets
   through hundreds of MB a second. It does nothing until it is zero.
2. A cap on what each database may hold, as a multiple of the free space, as switches share their buffers. It needs no clock. But
   the heavy writers take nearly all the room, the light ones' small holdings then reach the shrunken cap, and each
   writer alternates between full speed and a dead stop.
3. One rate for every database, falling geometrically as the log fills. A writer below it never notices, and the log settles
   where the rates add up to what drains. Chosen.

The rate alone has a flaw: one database whose uploads always fail fills the log, slowly, and then everyone has 2 KiB a second. So a
database's own share is added to the fill. One stuck database stops at half of the log, and k of them at k/(k+1).

**Seen on a cluster.** With 1,000 light writers, four sending 2 MB/s, a 384 MiB limit and uploads cut to 2 MB/s, the hot writers
went from 7.9 MB/s in all to 1.9 within three seconds of being slowed, and on down to 0.2 over half a minute, with no refusal. The light
writers' p99 was 8.5 ms. The price of keeping room for neighbours shows too: the fullest folder reached only 201 MiB.

**A wrong guess.** The hot writers were expected to settle at the rate of the uploads. They fell far below it, because the log sees no
drain until a whole head is recorded, and four checkpoints of tens of MB sharing 2 MB/s took longer than the phase. The log's
control is smooth, and the drain that it reacts to is not.

**Making the drain smooth.** Admission was left alone, and the page server changed. It uploads records beside its checkpoints, from 4 MiB on, in pieces sized to take 2 s.
The rate changes by a factor of e for each 10 MB of this log, so steps of 1 MB hardly show.

| four hot writers, uploads cut to 2 MB/s | they settled at | longest wait |
| --- | --- | --- |
| one upload at a time, of tens of MB | about 0.1 MB/s | 9.8 s |
| small uploads beside checkpoints | 0.7 MB/s | 0.7 s |
| the same, with the sizes that set off uploads and checkpoints drawn at random | 1.3 MB/s | 0.5 s |

The last two are single runs under different loads on the machine, and what differs is probably how many checkpoints had begun before the log filled: those share the store with the records.
Light writers take 0.3 MB/s of the log. Checkpoints that are put off must be made in the end, so a throttle that lasts leaves writers about half of the store's rate: 1.2 MB/s over 220 s, with no steps.

Sizing uploads by their time has a trap: a store that is slow to answer looks like one that is short of bandwidth, and smaller uploads then starve it. So 1/32 of the backlog always goes.

**A node whose disk something else has filled** used to stop every writer that it served, since the least allowance counts. Taking it out of the fleet would stop wakes in a cluster of three.
Leaving whichever node is tightest would roll every writer over whenever uploads lag. So the node says that it is cramped, the writer ignores its allowance, and the old rule for a node that falls behind does the rest.
New segments still went to it. The leader knows each node's fill, but computes choose log nodes, and the fleet's records are stored, so a flag there meant a new format. Instead a node that is cramped and half full says so before it answers `Open`,
and the writer asks a spare at once. Being cramped alone isn't enough: a limit set a little above every disk's free space would make every wake ask nine nodes.

**A bug.** Uploads were asked for only from databases holding at least the mean, since each upload costs the same requests. A stuck
database raised the mean so far that its neighbour was never uploaded early, and was slowed to a stop. A test on real processes found
that. Holding 1/64 of the log is now enough too.
