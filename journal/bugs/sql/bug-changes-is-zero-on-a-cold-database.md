# changes() was zero on a database that had just woken

An independent test of the SQL engine found it. In the first batch after a wake, `INSERT ... WHERE changes() = 1` inserted nothing. Five
items left the stock, and no order was stored.

**Cause.** To fetch pages ahead, the engine lists a cold statement's program with `EXPLAIN`, on the stream's connection. For a write, that
sets SQLite's count to 0.

**Fix.** The listing runs through `Connection::aside`, which puts the counters back, like all of the engine's own SQL.

**Cost.** Nothing that matters.

**Test.** `counters::a_cold_database_keeps_the_count`, in the engine's tests.
