"""A libsql-experimental replica of a 2.5 MB database fails for good once it has fallen behind the history window.

It has 3,700 frames of its generation, and is sent every page on top of them. That client takes no more than 4,120.
Right: it gets every page, and its sync succeeds. In `control` it has only 1,000 frames. It needs: pip install libsql-experimental==0.0.55
"""

import time

from lab.clients import database, need_python
from lab.clusters import now, series
from lab.outcome import arguments, broken
from lab.sync import Copy, judge, url_of

a = arguments(["late", "control"], ["late"])
need_python("libsql_experimental", install="libsql-experimental==0.0.55")


def case(C, name):
    token = database(
        C,
        name,
        "CREATE TABLE t (id INTEGER PRIMARY KEY, b)",
        series(600) + "INSERT INTO t SELECT i, randomblob(3000) FROM n",
    )
    copy, other = (
        Copy("py-experimental", f"{C.root}/{name}{at}.db", url_of(C, name), token) for at in range(2)
    )
    copy.pull()
    for _ in range(38 if name == "late" else 10):
        C.must(name, "UPDATE t SET b = randomblob(3000) WHERE id <= 96")
        copy.pull()
    held = C.do("GET", f"databases/{name}")["position"]
    for _ in range(3):
        C.must(name, "INSERT INTO t (b) VALUES (1)")
        other.pull()
    C.do("PATCH", f"databases/{name}", {"history_ms": 0})
    end = now() + 60
    while C.do("GET", f"databases/{name}")["oldest_position"] <= held + 1:
        if now() > end:
            broken("the history never expired")
        C.must(name, "INSERT INTO t (b) VALUES (1)")
        other.pull()
        C.evict(name)
        time.sleep(0.5)
    errors = [copy.tries("pull") for _ in range(3)]
    copy.close()
    other.close()
    print(f"{name}: three syncs gave {errors}")
    return errors[-1]


judge(a, case, "a small database's replica can't sync again", "the replica caught up")
