# A first write waits for a listing of the whole history

Found by an independent tester. On a database with two days' worth of history, a wake's first write took 35 s. With more it got a 503 in every wake, and so did `suspend`.

**Cause.** To learn about the few objects of the present state, the page server listed every key of the database, and both the first commit and the last upload waited for that.

**Fix.** Both wait only for a `HEAD` of each object that the wake has read, side by side. The listing runs in the background. [The design](../../decisions/storage/confirmed-objects.md) has the rule and its cost.

**Test.** `a_first_commit_waits_for_its_own_objects_and_not_for_a_listing_of_the_history`, on the simulator. Its commit took 21 s without the fix, and must take under 1 s. It must also be refused if its own pack is lost.

**Measured** on a busy machine, with a debug build and a mock store that adds no latency. Keys were planted under the database's prefix, and its compute and page server were restarted before each of five wakes.

| objects of history | first write, with its wake, in ms | suspend, in ms |
| --- | --- | --- |
| 100 | 47, 21, 33, 21, 23 | 21, 15, 16, 17, 19 |
| 200,000 | 94, 45, 55, 65, 71 | 31, 37, 56, 46, 49 |

The gap of about 40 ms is probably the mock's own, since one Python process also serves the background listing. Planted keys don't lengthen the ledger, so this doesn't measure that.
