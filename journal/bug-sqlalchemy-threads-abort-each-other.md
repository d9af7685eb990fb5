# Python's threads abort each other (open)

An independent test of the real clients found it. When two threads' write transactions overlap, the process stalls for 10 s and the first is aborted.
Nothing is lost.

**Cause.** The driver holds Python's global lock while it waits. The second thread waits for the write lock, so its holder can't send its next
statement.

**Considered.** Only an answer frees the process, and it must be a success or an error. A quick error fails the other transaction instead. A success
needs both to run without the lock, which `concurrent_transactions` does, and which cures it. Making that the default for Python would bring conflicts
and gaps in rowids to programs with several processes, which have neither today, and a server can't tell threads from processes. Letting only the
waiter go on moves the stall to its `COMMIT`.

**Test.** `clients::overlapping::pythons_threads_take_turns_at_the_write_lock`, which is expected to fail.
