# A first write waits for a listing of the whole history

Found by an independent tester. On a database with two days' worth of history, a wake's first write took 35 s. With more it got a 503 in every wake, and so did `suspend`.

**Cause.** To learn about the few objects of the present state, the page server listed every key of the database, and both the first commit and the last upload waited for that.

**Fix.** Both wait only for a `HEAD` of each object that the wake has read, side by side. The listing runs in the background. [The design](confirmed-objects.md) has the rule and its cost.

**Test.** `a_first_commit_waits_for_its_own_objects_and_not_for_a_listing_of_the_history`, on the simulator. Its commit took 21 s without the fix, and must take under 1 s. It must also be refused if its own pack is lost.
