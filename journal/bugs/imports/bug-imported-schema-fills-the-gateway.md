# An imported schema filled the gateway

Found by an independent test of teams and limits. Two imports of 12 MiB grew the gateway by over 1 GB.

**Cause.** SQLite parsed the schema on a plain connection, outside any budget.

**Fix.** A schema is first loaded within 32 MiB. One that needs more waits for the process's one turn for large schemas, and gets
the 576 MiB that a compute would give it. Beyond that the file is refused. Surveys and `tidewell check` take the same path.

**Cost.** Large schemas are parsed twice, and one at a time.

**Test.** `isolation::schemas::a_schema_that_no_compute_could_hold_is_refused`.
