"""A database with a branch has one bit flipped in its head's ledger, uploads past it, and goes idle. Once its history window has passed, a page server
loads it and writes a new head every --grace-ms, for as long as the branch lives, though nothing can expire.

Passes if it gets at most 2 PUTs in 15 idle seconds, with a grace of 1 s. `control` flips no bit."""

import collections
import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, verdict
from lab.storage import flip, grace, on

options = arguments(["damaged", "control"], ["damaged"])
faults = []
for case in options.cases:
    s3 = Mock()
    with Cluster(options.binary, on(s3, "--page-servers", "1", *grace(1000))) as cluster:
        cluster.create(
            "d",
            "CREATE TABLE t (x)",
            series(1500) + "INSERT INTO t SELECT randomblob(900) FROM n",
            history_ms=3000,
        )
        cluster.evict("d")
        cluster.do("POST", "databases", {"name": "b", "from": {"database": "d"}})

        def rewrite():
            for _ in range(2):
                cluster.must("d", "UPDATE t SET x = randomblob(900)")
                cluster.evict("d")

        rewrite()
        cluster.kill("page-1")
        it = cluster.do("GET", "databases/d")
        if case == "damaged":
            flip(s3, it["head"]["object"]["key"], -30)
        cluster.start("page-1")
        cluster.wait_healthy()
        rewrite()
        time.sleep(15)
        count = collections.Counter()
        s3.hook = lambda method, key, query, _: (
            count.update([method]) if it["id"] in key + query.get("prefix", "") else None
        )
        time.sleep(15)
        line = f"store requests in 15 idle seconds: {dict(count)}"
        print(case, "|", line)
        if count["PUT"] > 2:
            faults.append(line)
verdict(faults, "; ".join(faults) or "the idle database was left alone")
