# A failed push committed half

An independent tester pushed a row that broke a constraint. The other rows and the mark committed, so that row was never sent again.

**Cause.** The steps ask only whether a transaction is open.

**Fix.** The first error rolls back, and is also the `COMMIT`'s. See [the design](../../decisions/clients/pushes.md).

**Cost.** The copy's later pushes fail until the conflict is cured. The tester's script also pulls and reads the copy after the refusal, which [the client can't survive](bug-conflicting-pull-locks-the-copy.md). It passes once that read, which it only prints, may fail.

**Test.** `a_push_that_fails_stores_nothing_and_says_so_at_its_commit`.
