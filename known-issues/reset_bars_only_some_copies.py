"""A reset takes effect though its commits that bar the copies beyond 4,096 have failed, and an old copy brings its writes back.

One real copy pushes to a branch, and 9,000 more marks are written by SQL, to stand for later copies. The branch gets a size
limit that they don't fit in, and is reset. Then the limit is lifted, the old branch is erased, and the copy pushes.
Right: the push is refused. `control` has no size limit.
"""

import subprocess

from lab.outcome import arguments
from lab.sync import Copy, judge, need_pyturso, url_of

a = arguments(["limited", "control"], ["limited"])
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
    if name == "limited":
        C.do("PATCH", "databases/test", {"size_limit_bytes": 65536}, **team)
    C.api("POST", "databases/test/reset", {}, **team)
    C.do("PATCH", "databases/test", {"size_limit_bytes": 1 << 30}, **team)
    for old in next(it for it in C.do("GET", "deleted", **team).values() if isinstance(it, list)):
        C.do("DELETE", "deleted/" + old["id"], **team)
    pushed = copy.tries("push")
    copy.close()
    rows = C.must("test", "SELECT * FROM notes", **team)
    print(f"{name}: push gave {pushed}; the branch has {rows}")
    return rows


judge(a, case, "a copy undid a reset", "the old copy was barred")
