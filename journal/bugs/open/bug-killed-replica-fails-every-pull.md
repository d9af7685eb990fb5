# A replica that was killed as it saved a pull failed every later one

A trial with the real clients found this.

**Cause.** The client commits frames, and then saves its count. Killed between those, it asks for the same frames again, and got other pages.

**Fix and cost.** [Stops](../../decisions/clients/stops.md).

**Test.** `a_replica_that_died_before_it_saved_its_count_pulls_again`.

**Still open.** Each of these has an expected failure.

- *A later token* may not read the frames. A trial build led a replica on without frames whenever it would have got zeros. The killed one recovered. But its request is that of any replica with a new token, so each new token ended two generations. Each of three times, another replica's pull then failed beside its cursor, which it didn't without the change. That is how [writes are lost](bug-replica-loses-writes-beside-a-reader.md).
- *After the history window*, the frames can't be sent again. Having such a replica checkpoint before it gets every page cured it. But that [erased local writes with no error](bug-late-replica-erases-anothers-local-write.md), since the server can't tell the two apart, and was undone.
