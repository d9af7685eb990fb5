# A repeated deletion returned while a replica could still answer

Found by comparing the promises with the code. A client that repeats an unanswered deletion takes 404 for its success, but a replica that was cut off could answer reads for 10 s after that.

**Cause.** Only a call that found the row [waited for its computes](../tokens/bug-revocation-returns-before-a-lease-ends.md).

**Fix.** The catalog's leader remembers which databases have lately lost each name. Before a deletion gives 404, it tells the computes that have left those, and waits out the lease of any that doesn't answer.

A leader that has led for under 10 s doesn't know the names that were lost before its time. At first the call then waited out every compute that didn't answer, but had nothing to tell those that did.
A scene that was written to show that gap passed, and it was taken to be all but closed. Later the same scene showed it, in one seed of 40: a replica answered after the 404.
So each suspected compute is now asked what it serves under the name, and is given that database's present row. Then 80 seeds passed, with that one.

`DELETE deleted/ID` had the same mistake, and now waits in the same way before it gives 404.

**Cost.** One more read of the catalog for a deletion that finds nothing, and up to 10 s if a compute is dead or cut off.

**Test.** `isolation::tokens::a_repeated_deletion_outwaits_a_replica_that_it_cannot_tell`, and in the scenes of `cut_off`, `a_deletion_that_is_repeated_under_a_new_leader_outwaits_a_replica` and `an_erasure_that_is_repeated_outwaits_a_replica`.
