# Python's `connection.executescript` hid that its savepoint was refused

An independent test of the fixes to streams found it. A script that left a `SAVEPOINT` open seemed to succeed. Its writes were lost, and the rest of
the transaction committed alone.

**Cause.** [The server refuses such a script](bug-python-script-loses-its-savepoint.md), but this call of the driver drops every error.

**Fix.** The driver keeps its baton after an error, so the stream isn't closed, and its next statement fails with the reason. Leaving it aborted
wouldn't do: the driver believes itself in autocommit, so it sends no `ROLLBACK`, and every query would fail for ever.

**Cost.** A program that did see the error gets a second one. A `commit()` straight after the script sends nothing, so no server can tell it anything.
That is so for every error that this call hides, and commits no part of the script.

**Test.** `clients::failures::habits::python_hears_that_its_script_was_lost_before_the_rest_can_commit`.
