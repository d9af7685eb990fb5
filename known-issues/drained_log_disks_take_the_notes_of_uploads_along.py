"""After log disks were drained and replaced one at a time, a rebuild from an old bucket doesn't name a database that has lost commits.

The bucket is copied, and `shop` commits a row, which is uploaded. Each log node is drained, stopped and started again, and all are healthy
before the next. The catalog is then rebuilt from the copy. 424ea4db hands on the notes of decisions, but not those of uploads.
  replaced  each log node came back on an empty folder
  control   each kept its folder
docs/promises.md: a rebuild "names the databases that have lost commits", and "A drain is exact". Right: the report names `shop`."""

import signal
import time

from lab.clusters import Cluster
from lab.core import TABLE, until, values
from lab.outcome import arguments, broken, verdict
from lab.quorum import SMALL

A = arguments(["replaced", "control"], ["replaced"])
with Cluster(A.binary, SMALL) as C:

    def node(name):
        return next(it for it in C.do("GET", "nodes")["nodes"] if it["name"] == name)

    C.create("shop", TABLE, "INSERT INTO t VALUES (1, 0)")
    C.evict("shop")
    time.sleep(3)
    C.snapshot("store-1")
    C.must("shop", "INSERT INTO t VALUES (2, 0)")
    C.evict("shop")
    for name in C.role("log"):
        C.do("POST", f"nodes/{name}/drain", {})
        if not until(lambda: node(name)["databases"] == 0, 20):
            broken("a drain did not end")
        C.kill(name, sig=signal.SIGTERM)
        if "replaced" in A.cases:
            C.wipe(name)
        C.start(name)
        if not until(lambda: not node(name)["draining"], 20) or C.wait_healthy(20):
            broken("a log node did not come back")
        time.sleep(6)
    members = C.role("catalog")
    C.kill(*C.nodes)
    C.wipe(*members)
    C.put_back("store-1")
    C.start(members[0], extra=["--rebuild"])
    C.start(*C.nodes)
    if C.wait_healthy(45):
        broken("there was no rebuild")
    report, seen = " ".join(C.do("GET", "rebuild")["report"]), values(C, "shop")
print(report, flush=True)
is_named = "shop" in report
verdict(seen == {1} and not is_named, f"shop has the rows {seen} of 1 and 2. The report names it: {is_named}")
