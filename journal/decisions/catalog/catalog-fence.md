# Fencing what a restarted catalog has forgotten

**Problem.** Two of three members came back on disks that lacked only a wake, or a lone member took its last frame for a torn write. No witness had heard of the wake yet. The first leader compared its rows with the log nodes' records, found none, and served.
The wake's writer lived on, and committed to a segment that no row listed. Five of five acknowledged rows were gone after the computes restarted, with no report.

**Cause.** The comparison proved something about the past only. An empty segment has nothing to compare, and can commit a moment later.

**Rule.** When a restarted catalog first answers, no unlisted segment can commit, and every record is accounted for. The leader lists all segments, seals the unlisted ones, lists again, and compares.

## Options

| option | verdict |
| --- | --- |
| a more exact witness: Raft's index on the log nodes before each wake returns | adds a sync to every wake |
| rebuild whenever an unlisted segment exists | every wake that was under way in an ordinary restart has one, and a rebuild reads the whole table and takes over every awake database |
| list, then seal | an exhaustive model loses the commit that falls between the two |
| seal on half of the log nodes, as many as the gate used to wait for | the model loses a commit if two of a segment's three nodes are unreached |
| seal, then list, on all machines but one | chosen |

The price of the last is that two dead log machines now hold up a catalog that has restarted. So `retire --force` reaches the gate for log nodes too, as it did for members. Passing over nodes that the table lists as dead was rejected: their return may be what it has forgotten.

## What counts as accounted for

The old comparison used a segment's commit point, which a log node hears up to 200 ms after the client. Now every record counts. A record that only one node of the listed segment has doesn't explain a copy in an unlisted one, since a take-over may leave it out.
A take-over that can't trust two members hears them all, so there one copy does.

Log nodes used to remember their last 8,192 trims in memory for this comparison. A scene that restarted them as well lost an uploaded commit, whose head the catalog had forgotten. The leader now reads their notes on disk, and that list is gone.

A database that was only announced has a row that looks deleted, and the comparison passed over deleted rows. It now counts as unknown, so records of a forgotten import or branch show.

## Sound disks must set off no rebuild

At first any other record had the catalog rebuilt, since nothing on a log node tells a `Switch` that never arrived from one that was forgotten. That was guessed to be rare. Real processes showed otherwise, with 32 databases under load on a busy machine:

| restarts | released code | the first fence | now |
| --- | --- | --- | --- |
| of the catalog or of every node, some just after a log node or a compute had died | 0 of 39 rebuilt | 2 of 39 | 0 of 30 |
| after two of six log nodes had restarted while the catalog was down | 0 of 6 | 5 of 6 | 0 of 12 |

Without a rebuild every database committed again within about 3 s, and with one after 10 s. Each rebuild proved its backup, so none waited for an operator.

| option | verdict |
| --- | --- |
| the writer marks its new segment once it has heard the `Switch` | exact, but costs a new frame and a sync before the first commit |
| ask the writer | it is gone after a power cut |
| count only records that two nodes hold | most records reach two, and one lost log disk would hide a commit |
| record the roll-over, which is right whether or not it was forgotten | chosen |

One term has one history, so the row may go on to any of its segments that starts within the listed one, and is sure to reach the end of every other. The listed one is sealed first, or its writer could commit there afterwards.
That writer may also be about to give the new segment up. So a log node no longer drops a sealed segment's records on a writer's word.

A take-over's `Switch` can't be made for it, since only it knows whether it was blind. But its segment is no news if the listed one leads as far, and its last record is of an earlier term. A record of its own term counts, because a take-over may give positions out again.

A record that only one node has [once set off a rebuild too](../../bugs/open/bug-restart-during-a-take-over-sets-off-a-rebuild.md).

## What the seal alone left

The first guess was that segments were all there is to fence. Each of these has a scene that fails without its rule.

- **The fenced writer never ended.** It ignored the older row in the catalog's refusal, and proposed its roll-over for ever. A refused `Switch` that the row doesn't explain now ends it. Comparing versions wouldn't do, since the catalog's row soon passes the writer's.
- **Nodes kept a forgotten fleet.** They ask only for changes after the last that they know. In the roll-over scene the old leader had just declared every log node dead, and the compute believed that for good. The leader now raises the count by 2^20, and publishes every node again.
- **Page servers kept a forgotten row,** and took the next wake's for an old one. After a forgotten wake and suspend no segment is left to show it. A page server's versions are exact proof, so they are now compared too. For one that is away, each fenced row's version and generation rise by 1,024.

A page server that was away also kept rows that had no unlisted segment, and refused their next wakes until the version passed its own. Restarting it would cost its cache after every slow answer. Instead a linearizable read of a row now overrides whatever it knew before it asked.

## The store

The gate gave the store 2 s, so a slow one lost a revocation or a deletion that only the backup knew of. Waiting for the store in every case was tried first. It broke the rule that every node can restart during an outage of the store, which has a test.
The log nodes now have a note of each such change, and all machines but one are asked. So a store that fails is passed over, and a slow one is given 2 s, then 4 s, and so on up to 32 s.

## Cost

Wakes and commits pay nothing. The first leader after a restart of most members makes one call to each page server, one or three to each log node, and one command. Each silent node adds up to 2 s.
