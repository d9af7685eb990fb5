# Python's threads abort each other (open)

An independent test of the real clients found it. When two threads' write transactions overlap, the process stalls for 10 s and the first is aborted.
Nothing is lost.

**Cause.** The driver holds Python's global lock while it waits. The second thread waits for the write lock, so its holder can't send its next
statement.

**What was tried.** Only an answer frees the process, and it must be a success or an error. A quick error fails the other transaction instead. A success
needs both to run without the lock. So the real SQLAlchemy ran 150 transactions on one row, with its `BEGIN` made concurrent as a new default would.

| three of | each transaction | failed with the lock | failed without it |
| --- | --- | --- | --- |
| threads | updates | (stalls) | 0 |
| threads | updates, and reads the row | (stalls) | 98 |
| processes | updates, and reads the row | 0 | 91 |

That cures some programs with threads, and breaks correct ones with processes, whose requests are [the same](../../decisions/clients/twin-programs.md#pythons-threads). Letting only the waiter go on moves the stall
to its `COMMIT`, which can't be answered before the holder has ended or been rolled back.

**Replaying the holder** after the 10 s, instead of aborting it, was tried in a relay between the real driver and a real cluster. It sent an aborted transaction's requests again, and went on if the answers were the same.
Two threads each did the same thing twice in a transaction, and the second's began in between. Without the relay, each kind lost a transaction after 11 s.

| each step | the second thread runs straight through (three runs) | it pauses for 0.2 s too (one run) |
| --- | --- | --- |
| updates a row of its own | both commit, after 11 s | both commit, after 31 s |
| inserts a row | one is aborted, after 11 s | one is aborted, after 41 s |
| updates a shared row, and reads it | one is aborted, after 11 s | one is aborted, after 61 s |

A holder that has been told a rowid or a value that the other then takes can't be replayed. And a replay must wait for the other's lock, which stalls the process again. So it saves only some transactions and can multiply the stall, and the server doesn't do it.

**Test.** `clients::overlapping::pythons_threads_take_turns_at_the_write_lock`, which is expected to fail.
