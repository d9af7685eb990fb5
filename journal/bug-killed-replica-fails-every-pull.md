# A replica that was killed as it saved a pull failed every later one

A trial with the real clients found this.

**Cause.** The client commits frames, and then saves its count. Killed between those, it asks for the same frames again, and got other pages.

**Fix and cost.** [Stops](stops.md).

**Test.** `a_replica_that_died_before_it_saved_its_count_pulls_again`.

**Still open.** The frames can't be sent again once they have expired, or to a later token that may not read them. The test had such a token by accident, and that form stays as an expected failure.
Leading such a replica on without frames would cure it. But every change of token would then end a generation, and send every page to all replicas.
