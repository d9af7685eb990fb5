# Python's `connection.executescript` hides that its savepoint was refused

Open. Found by an independent test of the fixes to streams.

**How it shows.** A script that leaves a `SAVEPOINT` open seems to succeed. Its writes are lost, and the rest of the transaction commits alone.

**Cause.** [The server refuses such a script](bug-python-script-loses-its-savepoint.md), but this call of the driver drops every error.

**What was tried.** Only that refusal, which a cursor's `executescript` does report.

**Test.** `known-issues/python_connection_script_loses_its_savepoint.py` is expected to fail.
