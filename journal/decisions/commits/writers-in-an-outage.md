# Writers in line while the store is down

**Problem.** A statement waits 3 s for a store that fails, and a writer keeps the lock meanwhile. So a line of writers was refused 3 s apart.

The first remedy gave each writer that had queued behind such a wait 50 ms for each page. That assumed that the outage outlasts the line. A working store takes longer than that, so the whole line was refused even after the store had returned.
A transaction that was sent a statement at a time kept the 50 ms limit until it ended.

| 20 writers that each need a cold 1 MB row, on a loaded machine, with a store that answers or fails in 50 to 300 ms | 50 ms for each page | then a check of the store |
| --- | --- | --- |
| the store returns at the first refusal: how many more are refused, in two runs | 19 and 19 | 0 and 0 |
| it stays down: from the first refusal to the last, in one run | 1.1 s | 5.2 s |

**Choice.** After the 50 ms, two page servers probe the store, as they do for the first writer. A writer is refused only if both probes fail, and any other result gives the rest of the line its usual patience.
Sharing one verdict for some time would refuse a long line sooner, but would again refuse writers that a working store could serve. It was not built.
