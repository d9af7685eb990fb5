# SQLAlchemy's replica stopped after a few writes

An independent tester's replica of `libsql-experimental` failed for good after about 20 writes, and at its first pull of 20 MB.

**Cause.** That client takes no frame once its WAL has 4,120. An answer had up to 194 frames of padding, and a first pull could have every page.

**Fix and cost.** With [stops](stops.md), an answer has one frame of padding for each stop at most, and a generation ends at 4,000 frames. A new replica never joins a longer one.

**Test.** `an_older_client_starts_on_a_large_database_and_follows_more_than_its_wal_holds`.

**Still open.** Over 16 MB of changes between two stops are one commit, which that client can't take. Split across generations, one transaction would show in halves. `an_older_client_takes_a_commit_that_is_larger_than_its_wal` is an expected failure.
