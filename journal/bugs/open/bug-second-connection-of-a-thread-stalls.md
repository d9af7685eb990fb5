# A thread's second connection stalls behind its own claims (open)

The project's own tests of claims found it. A thread adds a row in a concurrent transaction, and then adds one to the same table on another connection. The second write waits 10 s, and the transaction then conflicts.

**Cause.** Rowids commit in order, so the second write must wait for the first or make it conflict. A server can't tell that the transaction's client is waiting for that write, and not just slow.

**Why it stays.** No fix was built. Passing an idle transaction sooner would fail those of slow clients, and the thread's transaction would still conflict. In SQLite, the second write fails as busy.

**Test.** `claims::a_thread_can_add_a_row_on_a_second_connection_inside_its_transaction`, which is expected to fail.
