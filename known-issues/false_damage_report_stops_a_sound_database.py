"""A report of damage whose piece isn't one of the object's pieces stops a sound database's commits, even across a restart.

The admin sends `POST databases/shop/damage` for a sound pack.
  mistaken  with an offset and a length that are no piece's
  control   with no piece, which says that the pack is missing
The call's description: commits are refused "if the report is true". Right: the report is refused or cleared, and commits go on."""

import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, verdict
from lab.storage import objects, on

A = arguments(["mistaken", "control"], ["mistaken"])
s3 = Mock()
with Cluster(A.binary, on(s3, "--page-servers", "1")) as C:
    file = C.file("CREATE TABLE t(v);" + series(3000) + "INSERT INTO t SELECT randomblob(900) FROM n")
    sizes = objects(s3, C.do("PUT", "databases/shop/file", file)["id"])
    C.must("shop", "INSERT INTO t VALUES (1)")
    pack = max(sizes, key=sizes.get).split("/")[-1]
    C.api(
        "POST",
        "databases/shop/damage",
        {"object": pack, "piece": [10, 100] if "mistaken" in A.cases else None},
    )
    time.sleep(2)
    C.kill(*C.nodes)
    C.start(*C.nodes)
    C.wait_healthy(40)
    check = C.must("shop", "PRAGMA integrity_check")
    time.sleep(5)
    error = C.sql("shop", "INSERT INTO t VALUES (2)")[0]
verdict(error, f"no object was harmed, the check gives {check}, and a write gives {error or 'success'}")
