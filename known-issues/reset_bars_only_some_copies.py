"""A reset takes effect though a fault fails its commits that bar the copies beyond 4,096, and an old copy brings its writes back.

One real copy pushes to a branch, and 9,000 more marks are written by SQL, to stand for later copies. The branch is reset while
every compute is down, and the call says what has happened. Then they start, the old branch is erased, and the copy pushes.
Right: the push is refused. In `control` the computes stay up.
"""

import subprocess

from lab.outcome import arguments
from lab.sync import Copy, judge, need_pyturso, url_of

a = arguments(["outage", "control"], ["outage"])
need_pyturso()


def case(C, name):
    team = {"token": C.do("POST", "teams", {"name": name})["token"]}
    C.do("POST", "databases", {"name": "shop"}, **team)
    C.must("shop", "CREATE TABLE notes (id TEXT PRIMARY KEY)", **team)
    env = {"TIDEWELL_URL": C.gateways[0], "TIDEWELL_TOKEN": team["token"]}
    subprocess.run([a.binary, "db", "branch", "shop", "test"], env=env, capture_output=True, check=True)
    copy = Copy("py-turso", f"{C.root}/{name}.db", url_of(C, "test"), team["token"])
    copy.pull()
    copy.sql("INSERT INTO notes VALUES ('old')")
    copy.push()
    marks = "SELECT 'turso-sync-py-' || hex(randomblob(16)), 1, 1 FROM generate_series(1, 9000)"
    C.must("test", "INSERT INTO turso_sync_last_change_id " + marks, **team)
    for database in ["shop", "test"]:
        C.evict(database, **team)
    if name == "outage":
        C.kill(*C.role("compute"))
    print(f"{name}: the reset gave {C.api('POST', 'databases/test/reset', {}, timeout=150, **team)[0]}")
    C.start(*C.role("compute"))
    C.wait_healthy()
    for old in next(it for it in C.do("GET", "deleted", **team).values() if isinstance(it, list)):
        C.do("DELETE", "deleted/" + old["id"], **team)
    pushed = copy.tries("push")
    copy.close()
    rows = C.must("test", "SELECT * FROM notes", **team)
    print(f"{name}: push gave {pushed}; the branch has {rows}")
    return rows


judge(a, case, "a copy undid a reset", "the old copy was barred")
