# A temporary table was refused though it hid no real one

An independent tester found it. A closing request couldn't create a temporary `generate_series`, `json_each` or `dbstat`. Nor could it create a table that a `ROLLBACK TO` undid, or one whose real namesake it dropped. [The guard against hiding](bug-temporary-table-with-an-index-still-vanishes.md) had brought that.

**Cause.** The guard looked for the real table with a query, which also finds table-valued functions. It followed neither savepoints nor changes to real tables.

**Fix.** A name hides nothing if `CREATE TABLE` could take it. The guard follows savepoints and `DROP TABLE main.t`, and a rollback undoes each change that it has noted. So it now also refuses a table whose `DROP` is rolled back.

**Cost.** A second statement is prepared before a refusal.

**What stays.** The guard reads a request's text, and asks about the real table when the temporary one is made. So it takes each step of a batch to run, whatever its condition, and misses a real table that is made later.

**Test.** In the engine's `endings`: `a_temporary_table_that_hides_a_real_one_must_be_dropped_before_its_stream_closes`. One of its cases had expected the refusal after `DROP TABLE main.t`. It now makes the real table again.
