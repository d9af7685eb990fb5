# Wakes were slow after a node died in a storm

Open. Found by the project's own benchmark `faults`, on 18 machines.

**How it showed.** Six of ten kills or pauses of one node pushed wakes past a second at p99, and the longest wait was 11.8 s. One storm with no fault missed too.

**Cause.** Unknown. [The detours' journal](detours.md) has the runs and the guesses. The store's machine or its tunnel is a suspect.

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

**Test.** None shows it.
