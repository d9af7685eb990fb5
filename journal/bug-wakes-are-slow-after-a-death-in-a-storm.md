# Wakes were slow after a node died in a storm

Open. Found by the project's own benchmark `faults`, on 18 machines.

**How it showed.** Six of ten kills or pauses of one node pushed wakes past a second at p99, and the longest wait was 11.8 s. One storm with no fault missed too.

**Cause.** Unknown. [The detours' journal](detours.md) has the runs and the guesses. The store's machine or its tunnel is a suspect.

**Test.** None shows it. In the simulator the same storm's longest wait was 2.4 s, under three deaths at once, and one busy machine gives no sound times.
