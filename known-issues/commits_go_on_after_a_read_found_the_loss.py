"""Commits are acknowledged, and lost, after Tidewell has itself found and said that the store lacks their rows' pack.

An awake database reads row 1000, which its compute keeps, and another database's reads push that row out of a small tier. The store loses the pack. Then:
  read     a SELECT of other rows gets DAMAGED, "the object ... is missing", from the page server
  export   an export gets that
  branch   the database is a branch, and the page server has stopped its parent for the loss of the pack that they share
Three seconds later row 1000 is updated.
Now: the update commits. After a suspend and an eviction the row gives DAMAGED.
Right: no commit is taken once a loss is known. The update gets DAMAGED, or can be read back.
`control` lets the database's own check find the loss, and the update is refused."""

import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, broken, short, verdict
from lab.storage import objects, on, until

a = arguments(["read", "export", "branch", "control"], ["read", "export", "branch"])
PAGE = [f"--node-option=page={o}" for o in ("--upload-age-ms=1000", "--disk-cache-mb=8", "--warm-mb=0")]


def trial(case):
    s3, db = Mock(), "preview" if case == "branch" else "shop"
    with Cluster(a.binary, on(s3, "--page-servers", "1", *PAGE)) as C:
        file = C.file(
            "CREATE TABLE notes(v); CREATE TABLE t(id INTEGER PRIMARY KEY, state, v);"
            + series(30000)
            + "INSERT INTO t SELECT i, 10, randomblob(900) FROM n"
        )
        id, _ = [C.do("PUT", f"databases/{name}/file", file)["id"] for name in ("shop", "other")]
        pack = max(objects(s3, id), key=objects(s3, id).get)
        if case == "branch":
            C.do("POST", "databases", {"name": db, "from": {"database": "shop"}})
        for name, i in [(db, 1000), *[("other", i) for i in range(1000, 30000, 2000)], ("shop", 20000)]:
            C.must(name, f"SELECT length(v) FROM t WHERE id = {i}")
            time.sleep(0.2)
        time.sleep(6)
        del s3.objects[pack]
        if case in ("read", "export"):
            told = (
                C.read(db, "SELECT length(v) FROM t WHERE id = 10000")
                if case == "read"
                else C.api("GET", "databases/shop/file")[2]
            )
            if "is missing" not in short(told):
                broken(f"{case} did not meet the loss")
        else:
            C.read("shop", "INSERT INTO notes VALUES (1)")
            if not until(lambda: C.metric("page-1", "tidewell_page_stopped_databases"), 25):
                broken("the loss was not found")
        time.sleep(3)
        if refusal := C.read(db, "UPDATE t SET state = 20 WHERE id = 1000"):
            return print(f"{case}: the update was refused: {refusal}")
        C.evict(db)
        got = C.read(db, "SELECT state FROM t WHERE id = 1000")
        print(f"{case}: the update was acknowledged, and reads as {got}")
        return got != [[20]] and case


faults = [case for case in map(trial, a.cases) if case]
verdict(
    faults,
    "an update was acknowledged after the loss was known, and is gone: " + ", ".join(faults)
    if faults
    else "no acknowledged update was lost",
)
