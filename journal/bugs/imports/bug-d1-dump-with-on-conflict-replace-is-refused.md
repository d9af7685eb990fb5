# A D1 dump with ON CONFLICT REPLACE was refused

A tester of the fixes to the command line found it. `tidewell sql` failed a sound export with "FOREIGN KEY constraint failed".

**Cause.** A replaced row can set off a cascade, so any `INSERT` into such a table ended the load, and its keys were checked half-way.

**Fix.** That `INSERT` is tried as `INSERT OR ABORT`. Only if it does conflict, which no export's row does, the load ends and it runs as
written. Such a table, or one with a trigger, is also still known after a rename.

**Cost.** A row that conflicts is sent twice.

**Test.** `a_table_that_replaces_rows_ends_a_d1_load_only_when_it_does`.
