# Wakes were slow after a node died in a storm

Closed: the misses follow the link of the one machine that played the store, and not the faults. Found by the project's own benchmark `faults`, on 18 machines.

**How it showed.** Six of ten kills or pauses of one node pushed wakes past a second at p99, and the longest wait was 11.8 s. One storm with no fault missed too.

**At first** the cause was unknown. [The detours' journal](../../decisions/operations/detours.md) has the runs and the guesses. The store's machine or its tunnel was a suspect.

**What was tried.** The scenes `storms::*` wake 240 small databases at 125 a second, on a store that takes 50 to 300 ms, and kill or pause one node a third of the way in. They require the goal's longest wait of 3 s.
They don't show the bug. The longest waits in 12 seeds were:

| node | killed | paused |
| --- | --- | --- |
| a gateway, whose clients turn to the other at once | 0.3 s | 0.3 s |
| a compute | 0.3 s | 0.9 s |
| a log node | 0.3 s | 0.3 s |
| a page server | 0.7 s | 1.0 s |
| the catalog's leader | 0.3 s | 0.7 s |

An earlier storm in the simulator, of larger databases, waited 2.4 s at most, under three deaths at once. So the timers and the protocols don't explain it. The simulator has no cost of CPU and no shared link, and one busy machine gives no sound times.

## The question for real machines

One machine has shown that a node's death or pause costs a wake 1.4 s at most, and that only a stalled or throttled store gives slow reads which writers don't feel.
So where do the slow wakes on 18 machines wait: in Tidewell, at the store, or in TCP? The same layout is needed, since the fault may lie in it.
`faults` now prints its slowest wakes' traces, and each machine records its lost packets and its CPU each second.

## The answer

The same command ran on 18 machines of 58 cores in all, at 3a60e9c with [the line for a throttled store](../../decisions/storage/throttled-store.md). Each fault lasted 14 s. One run each; wakes' p99 / longest wait, in ms. No answer was wrong.

| node | killed | paused |
| --- | --- | --- |
| none, twice | 554 / 846; 557 / 846 | |
| a gateway | 559 / 637 | 610 / 812 |
| a compute | 574 / 785 | 753 / 1,144 |
| a log node | 553 / 582 | 572 / 676 |
| a page server | 648 / 928 | 589 / 1,407 |
| the catalog's leader | 750 / 1,164 | 874 / 1,162 |

All ten meet the goal. The storm's peak draws about 240 MB/s from the store's one machine, through a tunnel that runs on its cores. So the next storms harmed only that link:

| the store's link | wakes | writers' p99 |
| --- | --- | --- |
| loses 2% of its packets | 640 / 1,064 | 21 |
| capped at 200 MB/s | 874 / 1,147 | 28 |
| capped at 137 MB/s | 1,162 / 2,513 | 26 |

That gives the old symptoms: slow reads on sound page servers, with no fault, which writers don't feel. In the slowest traces a single read spent 1 to 2.4 s on the wire, and next to none in Tidewell's queue.
It also happened unasked. While the leader was killed, the host took three of the store's eight cores, TCP timed out a dozen times a second there, and the slowest wake came before the kill.

The wait of 11.8 s itself did not come back, so its cause is inferred and not seen. A run at full size needs several stores, and should record their stolen time.

**A wrong turn.** The first run had a wait of 18 s with the leader killed. The script had asked each member whether it led, a few hundred milliseconds apart, and so had killed the successor too.
