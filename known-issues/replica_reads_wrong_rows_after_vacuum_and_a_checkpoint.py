"""After `VACUUM` and a checkpoint, an embedded replica of libSQL's own client reads rows that the database never had.

The client runs both locally. The checkpoint empties the WAL, so the server's pages are laid over a file of another layout.

Now: the next pull succeeds, and the replica lacks rows and updates.
Right: a pull that succeeds leaves the server's rows.
`control` leaves `VACUUM` out. It needs: pip install libsql==0.1.11
"""

from lab.clusters import series
from lab.outcome import arguments
from lab.sync import copy_of, judge, need_libsql

a = arguments(["vacuum", "control"], ["vacuum"])
need_libsql()
QUERY = "SELECT count(*), sum(w) FROM t NOT INDEXED"


def case(C, name):
    schema = ["CREATE TABLE t (id INTEGER PRIMARY KEY, v, w, b)", "CREATE INDEX i ON t (v)"]
    rows = series(2000) + "INSERT INTO t SELECT i, i % 50, 0, zeroblob(200) FROM n"
    copy = copy_of(C, name, *schema, rows, client="py-libsql")
    C.must(name, "DELETE FROM t WHERE id % 4 = 0")
    copy.pull()
    if name == "vacuum":
        copy.sql("VACUUM")
    copy.tries("sql", "PRAGMA wal_checkpoint(TRUNCATE)")
    for row in 501, 1501:
        C.must(name, f"UPDATE t SET w = w + 1 WHERE id = {row}")
    error, got, right = copy.tries("pull"), copy.tries("sql", QUERY), C.must(name, QUERY)
    copy.close()
    if not error and got != right:
        return f"its rows and updates are {got}, and the server's {right}"


judge(a, case, "a pull left wrong rows", "each pull failed, or left the right rows")
