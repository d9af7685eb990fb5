# The drop of a missing table took the write lock

An independent test of the SQL engine found it. In a transaction, `DROP TABLE IF EXISTS` of a missing table took the lock, and failed under
`query_only`.

**Cause.** The engine locked before it looked for the table's children, whether or not there was a table.

**Fix.** It first asks SQLite's authorizer which table the statement would drop. That also says whether it is a temporary one.

**Cost.** A drop is prepared twice.

**Test.** `rebuilds::the_drop_of_a_missing_table_is_no_write`, in the engine's tests.
