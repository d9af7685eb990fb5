"""Rolls back a transaction whose first write is a REPLACE."""

from contextlib import suppress

from connect import connect

with suppress(KeyError), connect("libsql")() as run:
    run("REPLACE INTO hits VALUES (1)")
    raise KeyError("it has changed its mind")
