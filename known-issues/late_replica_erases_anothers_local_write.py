"""One replica's late return makes another lose its local write with no error, if the database has had one more commit.

A follower runs a script with `PRAGMA journal_mode`, which writes only to its file. docs/sync.md says that its later pulls
fail, so that its owner can save the write. The server commits once, and a replica returns from behind the history window.

Now: the follower's next pull succeeds, and its row is gone.
Right: the pull fails, and the row is still in its file.
In `control` the late replica stays away. It needs: pip install libsql==0.1.11
"""

import time

from lab.clients import database
from lab.clusters import now, series
from lab.outcome import arguments, broken
from lab.sync import Copy, judge, need_libsql, url_of

a = arguments(["late", "control"], ["late"])
need_libsql()
WRITE, OWN = "INSERT INTO t (b) VALUES (1)", "SELECT count(*) FROM t WHERE b = 'local'"


def case(C, name):
    fill = series(20) + "INSERT INTO t SELECT i, randomblob(3000) FROM n"
    token = database(C, name, "CREATE TABLE t (id INTEGER PRIMARY KEY, b)", fill)
    late, follower = (Copy("py-libsql", f"{C.root}/{name}{at}.db", url_of(C, name), token) for at in range(2))
    late.pull()
    held = C.do("GET", f"databases/{name}")["position"]
    for _ in range(3):
        C.must(name, WRITE)
        follower.pull()
    C.do("PATCH", f"databases/{name}", {"history_ms": 0})
    end = now() + 60
    while C.do("GET", f"databases/{name}")["oldest_position"] <= held + 1:
        if now() > end:
            broken("the history never expired")
        C.must(name, WRITE)
        follower.pull()
        C.evict(name)
        time.sleep(0.5)
    C.do("PATCH", f"databases/{name}", {"history_ms": 3_600_000})
    follower.ask("executescript", "PRAGMA journal_mode = WAL; INSERT INTO t (b) VALUES ('local');")
    if follower.sql(OWN) != [[1]] or C.must(name, OWN) != [[0]]:
        broken("the write isn't local")
    C.must(name, WRITE)
    if name == "late":
        late.pull()
    error, rows = follower.tries("pull"), follower.sql(OWN)
    late.close()
    follower.close()
    print(f"{name}: the pull gave {error}, and the local rows are {rows}")
    if not error and rows != [[1]]:
        return "the pull succeeded"


judge(a, case, "a local write was erased", "the local write is reported")
