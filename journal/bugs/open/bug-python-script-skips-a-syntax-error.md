# Python's script skips a syntax error in silence (open)

It was found in [a search of what the driver changes](bug-python-changes-a-comparison-with-not.md). A cursor's script of a write, `DELETE FROM t WHERE` and another write succeeds, and runs both writes. So a transaction in a script can commit without one of its statements.
Valid SQL that the driver can't parse, such as `LEFT NATURAL JOIN`, is dropped too, or makes it panic.

**Cause.** libSQL's driver looks ahead to see whether a statement is the last, and throws away the error that it finds there.

**Why no server can mend it.** Nothing of that statement arrives: the request is [that of the shorter script](../../decisions/clients/twin-programs.md#shorter-pairs).

**Test.** `clients::failures::defects::pythons_script_reports_a_later_statement_that_its_driver_cannot_parse` is expected to fail.
