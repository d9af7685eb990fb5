# How far behind a replica may be

**Problem.** Three faults had one cause: a replica never asked whether it was current.

- It started from whatever its page server had applied. Once commit points that nobody awaited were announced only after 200 ms, three
  tests that wrote and then read a new replica failed, and were changed to name a position. The 200 ms was not even the bound: a page
  server pauses for up to 4 s between its reads of the log.
- Cut off, it could be stale by any amount, and answer for a deleted database.
- Cut off, it honoured revoked tokens without end.

**Options.** None but the last was built.

| option | why not |
| --- | --- |
| announce within 4 ms again | It costs a tenth of a compute for databases with no replica, and still leaves a gap |
| the writer announces when its row gains a replica | The replica can't tell when that has reached it, so it would have to guess a wait |
| ask two log nodes for their last position, and wait for it to commit | A new rule in the log's protocol, with cases for old disks and take-overs. It says nothing of tokens |
| a lease from the catalog alone | Replicas would fail with the catalog while their primary went on, and it says nothing of lag |
| ask the primary, or the catalog if there is none | Chosen |

The primary already had a confirmed read of its position, for the management API. With its row added, one answer covers data, deletion and tokens.
It is good for 10 s from when it was asked for, once the replica has caught up with it. The start is simply the first such question.
An idle database's replica asks nothing more than before, since the row that registers it is the answer.

A primary can't have a lease, or commits would need the catalog. So a revocation waits until the primary has heard or has been replaced.
That is also what lets a replica trust the primary's row.

Twenty times, twenty commits were followed at once by a new replica's first read. Before, 18 of those reads lacked a commit, and after, none. Their median went from 4.8 to 5.5 ms.

**The price.** A replica used to go on through any outage. Now it refuses 10 s after its primary has stopped confirming, and can't start during a take-over.
Computes also connect to each other, though only from a replica in use to its primary.
