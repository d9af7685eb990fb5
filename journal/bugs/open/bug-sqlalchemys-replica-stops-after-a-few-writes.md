# SQLAlchemy's replica stopped after a few writes

An independent tester's replica of `libsql-experimental` failed for good after about 20 writes, and at its first pull of 20 MB.

**Cause.** That client takes no frame once its WAL has 4,120. An answer had up to 194 frames of padding, and a first pull could have every page.

**Fix and cost.** With [stops](../../decisions/clients/stops.md), an answer has one frame of padding for each stop at most, and a generation ends at 4,000 frames. A new replica never joins a longer one.

**Test.** `an_older_client_starts_on_a_large_database_and_follows_more_than_its_wal_holds`.

**Still open.** Over 16 MB of changes between two stops are one commit, which that client can't take. Split across generations, one transaction would show in halves. `an_older_client_takes_a_commit_that_is_larger_than_its_wal` is an expected failure. So is `an_older_client_takes_every_page_of_a_database_that_is_larger_than_its_wal`, where a restore makes that commit.

The source of libSQL 0.9.10 shows why no answer gets round this. `wal_insert_frame` passes the frame's length, 4,120, as its number, so no frame is appended to a WAL that has so many. `try_pull` empties the WAL only at a generation's end, by a checkpoint that readers see. Nothing but frames changes a file that exists.

**A kill during a pull** is open too. That client saves its count only when a pull or a generation ends, and compares no frame. So it appends the same frames again, and older pages lie over newer ones until the last is in. If the WAL fills first, the file has half of a commit. Its request is that of a replica which never had those frames. Joining them into one commit [would let a wrong count be believed](../../decisions/clients/stops.md#first-files-and-new-tokens). `an_older_client_that_is_killed_in_a_pull_keeps_a_whole_file` is an expected failure.
