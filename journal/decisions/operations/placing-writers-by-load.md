# Placing and moving writers by their load

**Problem.** On nine real computes, 90 hot writers lay about 21, 20, 20, 10, 10, 10, 4, 0 and 0, and stayed so. In another run the balancer moved 29 databases a second between computes, with no fault.
So it moved what didn't matter, and left what did. A move costs a hot writer its cache, so the first choice of a node matters most.

**The limit** is ten on each of nine nodes, and 15 on each of six after a zone's loss.

## Why they lay unevenly

The placer counted databases, so a hot writer was one among hundreds. `tests/state/placement.rs` runs the real placer on a model, with six ordinary writers for each hot one. These are the hot writers on the fullest compute.

| ten for each compute | by counts | by load |
| --- | --- | --- |
| new ones wake together on nine | 13 | 11 |
| the same on thirty | 16 | 11 |
| nine computes then restart in turn | 20 at the first | at most 14, with one down |
| a zone of three is lost; on page servers | 19; 18 | 16; 16 |
| a zone of ten is lost; on page servers | 19; 22 | 17; 17 |
| all had the same last compute, and two homes; on page servers | 36; 45 | 12; 13 |
| eight of nine computes have lately answered late | 25 | 10 |
| one of three is passed over for a link that was slow | 15, and 0 there | 8 to 10 there |

The third row is probably what the real run met, since its computes were restarted as the writers began. A lost compute's writers all went to its one neighbour in the right zone.

**Wrong guess:** that waking through one gateway for each ten was the cause. That gave only 13.

## What a writer will cost

| source | verdict |
| --- | --- |
| each database's load, as the balancer measured it | A new leader has none, and a lost zone often takes the leader |
| a new field in the row | It changes the catalog's commands, for what the next source gives |
| **the row's usage:** its present wake's, or that of all, whichever is more | Chosen. It is there from the first report, within a minute. A wake counts as at least 30 s, so that a short scan makes no database heavy |
| a hot writer's load for every large database with no past | Not built. A storm's hundreds would drown the real ones' loads |
| **a count of large arrivals,** apart from load | Chosen for those. It spreads new writers that wake together, though not if they wake in the midst of a storm |

A node's load is the last measurement, plus its arrivals' estimates, which halve in 8 s. So a new leader needs no scan: with no measurement it spreads the lost writers evenly.
A light database still goes home whatever the loads, since its foothold is worth more. So new writers that have footholds lie on page servers as their homes were drawn.

## Moves

| change | before | after |
| --- | --- | --- |
| The rule for a database that keeps fetching holds only for page servers | none of four left a compute | the first left after 17 s |
| "Half busy" goes by the process's own time | none of four warm writers left a full core | the first left after 20 s |
| A hand-over waits for as long as a line of writers keeps moving, up to 4 s | six tries of six failed in 45 s | the first try succeeded |
| Light databases move only for an excess of light load | beside one hot writer, 75 of 240 moved in 45 s; 1,336 in the model | none; none |

Each is one run, on two computes of a busy machine. The last needs a new form of `Weigh`, which gives the heavy part of each node's load. Until the upgrade is final, all load counts as light.
The rule could have gone by `heaviest`, which the old form has, but that fails with two heavy databases.

Three more changes follow from reading, and have no measurement.

- A fill no longer counts as load. It made a writer that had just moved seem twenty times as heavy, so its new node was the next to be relieved. Pages from the disk cache now count.
- While writers start from cold, a compute that is served quickly seems the busiest, and one that is stalled seems idle. So a writer that is being filled moves only to even the *count* of heavy databases.
- A warm writer may leave a compute with cores to spare if its requests queue while it reads the disk cache.

## What is left

- Writers that all wake while only one compute is up still land there, and leave at an eighth a round.
- A writer that was light for long, in a wake that has lasted for long, seems light to a take-over. It is then spread by count.
- A compute that finds its page server late leaves it for the least loaded other, however busy that is.
- The 29 moves a second haven't been measured again on as many machines.
