"""A replica of libsql-experimental stops following if its program restarts while it is at a generation's start.

The database has 9 MB, and the replica follows updates of 450 kB. Another returns from behind the history window, which
ends the generation, so the first is led to the next one, which is empty. Its program ends, and starts again. The updates
go on, and the replica pulls after each. In `closed` the program calls close() first.

Now: its WAL still has the old generation's frames, and overflows. A pull fails with "wal_insert_frame failed", and so does the
first after each further restart.
Right: it follows. `control` has no restart. It needs: pip install libsql-experimental==0.0.55
"""

import time

from lab.clients import database, need_python
from lab.clusters import now, series
from lab.outcome import arguments, broken
from lab.sync import Copy, judge, url_of

a = arguments(["restarted", "closed", "control"], ["restarted", "closed"])
need_python("libsql_experimental", install="libsql-experimental==0.0.55")
READ = "SELECT count(*), sum(v) FROM t"


def case(C, name):
    fill = series(2200) + "INSERT INTO t SELECT i, 0, randomblob(3000) FROM n"
    token = database(C, name, "CREATE TABLE t (id INTEGER PRIMARY KEY, v, b)", fill)

    def start():
        return Copy("py-experimental", f"{C.root}/{name}.db", url_of(C, name), token)

    def follow(rounds):
        """A program whose pull fails starts again. Gives how many failed, and the last one's error."""
        nonlocal copy
        failures = 0
        for part in range(rounds):
            C.must(name, f"UPDATE t SET v = v + 1, b = randomblob(3000) WHERE id % 20 = {part % 20}")
            error = copy.tries("pull")
            if error:
                failures += 1
                copy.close()
                copy = start()
            elif copy.sql(READ) != C.must(name, READ):
                return 1, f"it has {copy.sql(READ)}, and the server {C.must(name, READ)}"
        return failures, error

    copy, late = start(), Copy("py-experimental", f"{C.root}/{name}-late.db", url_of(C, name), token)
    copy.pull()
    late.pull()
    held = C.do("GET", f"databases/{name}")["position"]
    if follow(20)[0]:
        broken("the replica couldn't follow to begin with")
    C.do("PATCH", f"databases/{name}", {"history_ms": 0})
    end = now() + 60
    while C.do("GET", f"databases/{name}")["oldest_position"] <= held + 5:
        if now() > end:
            broken("the history never expired")
        C.must(name, "UPDATE t SET v = v + 1 WHERE id = 1")
        copy.pull()
        C.evict(name)
        time.sleep(0.5)
    C.do("PATCH", f"databases/{name}", {"history_ms": 3_600_000})
    late.pull()
    late.close()
    copy.pull()
    if name == "closed":
        copy.ask("close")
    if name != "control":
        copy.close()
        copy = start()
    failures, error = follow(45)
    copy.close()
    if failures:
        return f"{failures} of 45 pulls failed, and the last gave {error}"


judge(a, case, "the replica can't follow", "the replica follows")
