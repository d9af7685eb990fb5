# The catalog's reworked leader, terms and joins under test

A second reader ran a development build of 24111d27 as real processes, on four cores of a saturated machine. Times here show only that something ended. No commit was lost, and no answer was wrong.

## Faults under load

Each run had 3 members, 2 gateways, 3 computes, 3 page servers and 5 log nodes. Eight clients inserted into 40 databases, 12 or 64 made databases and branches, and one restored a database, branched it there, and undid the restore.
The faults were kills of the leader, alone and with a gateway, a pause of the leader with a node of each other role, and two restarts of the catalog beside a paused compute. At the end the leader was restarted, and a node of each storage role and a compute were killed for good.

| run | acknowledged rows | creations | undone restores |
| --- | --- | --- | --- |
| this build | 2,480 | 1,156 | 24 |
| mixed with 937884c9, with leaders of each, and a member and a gateway going back | 3,596 | 1,995 | 44 |
| the same, then finalized, and further faults | 4,374 | 4,221 | none, since that client failed at its start |
| old catalog disks, and then none, each beside a paused compute | 2,054 | 1,781 | 29 |

Every acknowledged row was there once. Every database that those clients made had exactly one audit entry, and no entry had another status than its client got. Every stopped node was declared dead, and the leader ended with no chore.

## Aimed cases

| case | result |
| --- | --- |
| a take-over while uploads fail; then old catalog disks, or none, with the store down and the replaced compute running again | no write was acknowledged until the store was back. The catalog was rebuilt, with every row |
| the same with old disks, but with three of four log nodes paused during the take-over | it acknowledged nothing then. The restarted catalog served without a rebuild, and lost no acknowledged row |
| a compute's death while three of four log nodes are paused for 12 s | all 100 databases committed once they ran |
| a forgotten wake beside a paused compute, with and without a restart of the log nodes | every acknowledged row is there |
| three drained log nodes return while uploads fail | they stay down until uploads work |
| they join and take the commits; then old catalog disks, with those three and the store down | no write was acknowledged. The catalog was rebuilt, with every row |
| the same, with a creation and a drain while uploads fail | the drain did not end, and the new database has its row |
| 16 computes of one zone are paused with the leader | all 16 were declared dead, and all 100 databases committed |
| 13 of them stay dead, while other zones' nodes pause four times | the other three were alive after each pause |
| 300 clients of one team create databases for 12 s | 12,307 succeeded, and so did all 39 of another team, within 0.7 s each |
| branches at an undo's position, before and after a `VACUUM`, and then no history and empty caches | right rows, or a refusal: see below |
| the log's simulator, 3,000 seeds from 731,000,000 into each of its seven ranges | every promise kept |

In the last case but one, a bit was also flipped in a dropped table. The first `VACUUM` after the undo then gave `DAMAGED`, in six tries of six. A second, tried in four of them, succeeded each time.
The likely cause is that a `VACUUM` skips the old pages only once its compute's row notes the damage, and nothing had found it before. A branch at the undo's position gave `DAMAGED` after the `VACUUM`. One that was made before it had the right rows.

## A compute that is cut off from the log nodes

That check had failed once, and its longest gap seemed to have grown. **The cause is the check's relay.** It carries every link on one thread, and during a cut it reads `/proc/net/tcp` there to learn who made each new connection.
With 17,000 sockets on the machine, that stops all links, the catalog's too. The nodes then dial again, which causes more such reads.

| relay | longest gap of the awake database: this build | 937884c9 |
| --- | --- | --- |
| as it is, not side by side | 29.2 s | 8.3 s |
| as it is, side by side | 28.9 s | 7.4 s |
| again, with its stops timed | the whole cut, with 61 s of stops | the whole cut, with 53 s of stops |
| in a network namespace of its own | 2.7 s, with 7 s of stops | 14.0 s, with 14 s of stops |
| there, and reading on another thread | 2.5 s | 1.2 s |

Each figure is one run. The last row leaves about a second unexplained.

## Not tried

Slow syncs, as opposed to paused log nodes. A `Create` that is known to be repeated across a rebuild. The 4,097th fence. Enough chores to make repairs give way. Local copies across the upgrade.
