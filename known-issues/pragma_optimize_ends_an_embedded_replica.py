"""One `PRAGMA optimize` ends an embedded replica of libSQL's own client, which takes it for a read and runs it locally.

Now: the PRAGMA succeeds, and every later pull fails with "WAL frame insert conflict". `PRAGMA application_id = 4` does the same.
Right: the replica goes on.
`control` sends `PRAGMA user_version = 4`. It needs: pip install libsql==0.1.11
"""

from lab.clusters import series
from lab.outcome import arguments
from lab.sync import copy_of, judge, need_libsql

PRAGMAS = {"optimize": "optimize", "application-id": "application_id = 4", "control": "user_version = 4"}
a = arguments(list(PRAGMAS), ["optimize", "application-id"])
need_libsql()


def case(C, name):
    schema = ["CREATE TABLE t (v, w)", "CREATE INDEX i ON t (v)"]
    rows = series(5000) + "INSERT INTO t SELECT i % 50, 0 FROM n"
    copy = copy_of(C, name, *schema, rows, client="py-libsql", options={"isolation_level": None})
    copy.sql("SELECT count(w) FROM t WHERE v = 3")
    copy.sql("PRAGMA " + PRAGMAS[name])
    C.must(name, "INSERT INTO t VALUES (-1, 0)")
    error = copy.tries("pull")
    copy.close()
    return error


judge(a, case, "the replica no longer pulls", "the replica went on")
