# A crowd of readers fails on a small compute

An independent tester found it. On a compute of 1 GiB, 38 of 100 readers of one database got `SQLITE_NOMEM`, though each fits alone. With 2 GiB or 4 GiB all were answered.

**Cause.** A crowd begins to queue at a quarter of a database's 768 MiB. Such a compute gives a team only 192 MiB, so its readers are refused before they queue. The refusal also blames the statement, so no driver tries again.

**Fix to try.** Make a database's limit the lesser of 768 MiB and half of the compute's memory for SQL.

**Test.** `known-issues/crowd_of_readers_fails_on_a_small_compute.py` is expected to fail.
