# A repeated deletion returned while a replica could still answer

Found by comparing the promises with the code. A client that repeats an unanswered deletion takes 404 for its success, but a replica that was cut off could answer reads for 10 s after that.

**Cause.** Only a call that found the row [waited for its computes](bug-revocation-returns-before-a-lease-ends.md).

**Fix.** The catalog's leader remembers which databases have lately lost each name. Before a deletion gives 404, it tells the computes that have left those, and waits out the lease of any that doesn't answer.

A leader that has led for under 10 s doesn't know the names that were lost before its time. The call then waits out every compute that doesn't answer, but has nothing to tell those that do.
That seemed a gap, and a scene was written to show it. It didn't: a database loses its name only once its replicas have stopped or count as dead, and a gateway outwaits a dead compute.
What is left is the moment between such a compute's next heartbeat and the news that the new leader has waiting for it.

`DELETE deleted/ID` had the same mistake, and now waits in the same way before it gives 404.

**Cost.** One more read of the catalog for a deletion that finds nothing, and up to 10 s if a compute is dead or cut off.

**Test.** `isolation::tokens::a_repeated_deletion_outwaits_a_replica_that_it_cannot_tell`, and the scene `cut_off::an_erasure_that_is_repeated_outwaits_a_replica`.
