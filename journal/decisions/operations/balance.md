# Moving load without being asked

**Problem.** Placement acted only at a wake. After a restart in which two of three computes were 3 s late, the first had all 600 busy databases, and kept them. Beside 900 databases that never slept, a new compute, a new page server and two new log nodes had none after a minute.
So "add nodes" relieved nothing that was already busy.

## What to measure

| measure | verdict |
| --- | --- |
| databases held | Free, and page servers already shed by it. But one database can outweigh a thousand. It was deleted, since it would have undone moves made by load |
| each process's CPU | It doesn't say which database to move. Polling for back-to-back clients burns a core whatever the work, and a neighbour on the machine distorts it |
| each role counts its own databases | Three meters, one of them on the log node's append path |
| **computes count for every role** | A compute causes all of an awake database's load, and already kept all but two of the counts. Requests pay one addition under a lock that they held anyway |

The weights (200 µs of SQL, 16 KiB written or eight fetched pages for one request) are round guesses, and weren't fitted. They only have to rank databases and compare nodes of one role.
Checkpoints, compaction and the copier aren't counted, except through the bytes that cause them.

A round's answer has totals for each node, and candidates only for the nodes that were strained in the round before. So a level fleet sends a few hundred bytes for each compute, and an empty compute isn't asked.

## What to move

The policy is a state machine in `catalog-state`. These cases shaped it, and each is a test there.

- **Three hot databases on two nodes** can't be level. A move must be at most three quarters of the gap between its nodes, so the way back never qualifies. Half would be the textbook limit, but then two equal databases on one node would move only by luck.
- **One huge database** keeps its node above the mean for ever, and the placer, which counts databases, keeps sending small ones there. Moving each of them would never end. So the least load that matters is counted without the heaviest, and databases far below their node's mean are no candidates.
- **Something else undoes a move.** Writers leave a slow log node, which then looks empty. A writer now refuses for ten minutes a node that it left for being slow, and every database's rest doubles with each move: one that always comes back moves in rounds 3, 11, 27, 59, 123 and 251.
- **A node that restarts every eight rounds** gets work the first time, and none from the third on.

A fixed few moves a second would take an hour over 20,000 databases. So a round moves an eighth of a node's load, up to 1,024 databases in the fleet, spread over half a round.

## How to move

- **A primary** uses the drain's hand-over. A drain ends kept streams after half a second, since it must. This move gives up instead: another database will do. It first waits for the streams that are held to end, so a database with a temporary table is never even paused.
  The placer then steers its next wake, which would otherwise return to the last compute. Waking it at once on the new compute was weighed: it would save the first request a few milliseconds, and add a second way to start a primary.
- **A log member** is replaced by a roll-over. Rolling to the ring's usual three would need no new call, but is blind to load, and for most databases changes nothing or two members at once.
- **A page server** is replaced by the drain's `Assign`.

A move turns a database that works into one that needs a wake or a load. In an outage of the store, or behind a queue of wakes, that would fail requests which the caches were serving. So the leader reads from the store before each round that moves anything, and looks at the gateways' queues.

Three cases got past those checks.

- **A backlog.** With the store refusing only writes, two databases each had 340 MB on the log nodes, which their page server had no room for. Both were served from the compute's cache. The one that was moved stalled for 25 s and then got `UNAVAILABLE`, since a wake needs the page server to reach the last commit.
  A limit on the page server's backlog would also stop the moves that relieve it. So each move first has the commits so far uploaded, which proves that the page server has applied them and leaves a new one little to read.
- **A gateway that is cut from the catalog** keeps serving awake databases, and lost each one that moved. The leader can't tell it from a gateway that is gone for good, but a compute can, since it still gets its requests. So the compute declines.
  Waking the database at once on its new compute wouldn't do: that gateway may not know the compute. A move in the seconds before the leader misses the gateway [stranded its database](../../bugs/open/bug-move-strands-a-database.md), until moves became one command.
- **A team at its quota of 120 awake databases,** each written every 3.9 s, had six more that kept asking. A moved database keeps its place for 3 s, so five of the six got in, and as many that had been served were refused from then on.
  Keeping the place for longer wouldn't outlast a change of leader. So such a team's primaries stay.

## Results

`tidewell-load --up "--computes 3 --page-servers 3 --log-nodes 6" balance`, once each, on a machine with twice as much to do as it had cores. No request failed.

| databases, and commits a second each | seconds until within 1.3 times the mean: compute, page, log | fullest at the end | primaries moved; in the last third | longest commit, ms |
| --- | --- | --- | --- | --- |
| 900, 1 | 62, 37, 52 | 1.24, 1.22, 1.17 | 528; 0 | 307 |
| 9, 300 | 31, 28, 31 | 1.00, 1.00, 1.11 | 6; 0 | 267 |

The first row should have ended near 1.04. The likely cause is that the databases which seem busiest go first, and at one commit a second most of that is luck. So the lower limit now holds for six rounds after a node's last move.
With that, on the test build, the same load ended at 1.17, 1.11 and 1.15, and was level after 72, 40 and 61 s. Why it still stops short of 1.04 was not traced. The benchmark counts databases, and the balancer weighs them.

With an upload before each move, the optimized build was level after 66, 40 and 54 s, and ended at 1.12, 1.12 and 1.14.

Not built: capacities for nodes of different sizes, and warming the next cache before a move.
