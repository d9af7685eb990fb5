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

That cures some programs with threads, and breaks correct ones with processes, whose requests are [the same](twin-programs.md#pythons-threads). Letting only the waiter go on moves the stall
to its `COMMIT`, which can't be answered before the holder has ended or been rolled back.

**Left untried.** After the 10 s, the holder could be rolled back and later replayed, instead of aborted. That would fail no correct program, and would save the transactions whose
answers stay the same. The stall would remain, and every transaction that holds the lock would have to keep its statements.

**Test.** `clients::overlapping::pythons_threads_take_turns_at_the_write_lock`, which is expected to fail.
