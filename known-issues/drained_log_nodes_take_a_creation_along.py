"""Log disks that are drained and replaced in an outage of the store take the only copies of a new database's row along.

The store refuses uploads, so the row of `shop` is acknowledged with notes on three of six log nodes. Those are drained to the end and
given new disks, one at a time. `shop` then takes a commit, and the catalog's disks are lost.
  holders  as said
  control  the other three are replaced
docs/catalog.md: "log nodes on two machines keep its row instead". Right: the rebuilt catalog has `shop`, with its commit."""

import signal
import time
from pathlib import Path

from lab.clusters import Cluster
from lab.mock_store import Mock, error
from lab.outcome import arguments, broken, verdict
from lab.storage import SMALL, until

A = arguments(["holders", "control"], ["holders"])
s3 = Mock()
with Cluster(A.binary, ["--store-url", s3.url, "--log-nodes", "6", *SMALL[2:]]) as C:

    def await_node(name, field, value):
        def shown():
            return any(it["name"] == name and it[field] == value for it in C.do("GET", "nodes")["nodes"])

        if not until(shown, 30):
            broken(f"{field} of {name} is not {value}")

    def has_row(name):
        return any(b"the-shop" in it.read_bytes() for it in Path(C.nodes[name]["data_dir"]).rglob("notes*"))

    C.do("POST", "teams", {"name": "acme"})  # which waits for a backup
    s3.hook = lambda method, *_: (503, error("ServiceUnavailable")) if method == "PUT" else None
    C.create("the-shop")
    drained = [name for name in C.role("log") if has_row(name) == ("holders" in A.cases)]
    if len(drained) != 3:
        broken(f"{drained} would be drained")
    for name in drained:
        C.do("POST", f"nodes/{name}/drain", {})
        await_node(name, "databases", 0)
        C.kill(name, sig=signal.SIGTERM)
        await_node(name, "alive", False)
        C.wipe(name)
        C.start(name)
        await_node(name, "alive", True)
        time.sleep(5)
    C.must("the-shop", "CREATE TABLE t AS SELECT 7 AS x")
    C.kill(*C.nodes)
    C.wipe(*C.role("catalog"))
    s3.hook = None
    C.start("catalog-1", extra=["--rebuild"])
    C.start(*C.nodes)
    if not until(lambda: C.api("GET", "databases", timeout=3)[0] == 200, 20):
        broken("the rebuild waits")
    C.start(*C.role("compute"), *C.role("page"))
    print("the rebuild says", C.do("GET", "rebuild")["report"])
    names = [it["name"] for it in C.do("GET", "databases")["databases"]]
    rows = C.read("the-shop", "SELECT x FROM t")
verdict(rows != [[7]], f"the catalog has {names}, and the-shop gives {rows}")
