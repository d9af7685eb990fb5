# Pieces of the backup that overlap

**Problem.** A creation or a deletion is acknowledged once the backup has it. The leader wrote one piece at a time, so under steady load each call waited for the piece under way and then for its own.
A base stopped all pieces for five rounds of the store or more.

| option | verdict |
| --- | --- |
| Leave each new row with the log nodes, as in an outage | No round of the store at all, but they keep only 10,000, and deletions have no such note. Not tried |
| Several pieces at once, each after the one before | A call waits for the slowest of them. A leader that dies can leave a gap, which revokes every token |
| **Several at once, each from the last that is known to be stored** | Built. Any subset of them is a whole backup, and the first to land answers |

A rebuild already took overlapping pieces, since a new leader makes them.

**Gain.** It was measured only together with another change, in [the simulator](cheap-branches.md): 611 ms to 369 for a branch's creation at the median.

**Cost.** Up to 20 pieces a second where there were 6, and each command is stored about three times. Bases therefore fall due about three times as often under load, which is why they are now written beside the pieces.
A store that is short of bandwidth would be made worse, so pieces go one at a time after one that took over a second.
