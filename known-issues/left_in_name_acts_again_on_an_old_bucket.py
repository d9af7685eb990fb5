"""A recovery's `--rebuild-without` is left in. A later recovery goes back to a copy of the bucket from before the first,
and its log nodes start 20 s late.

Now: the copy lacks the record that the names are spent, so the rebuild gives the log nodes up, and loses their commits.
Right: it waits for them. `control` takes the option away."""

import time

from lab.clusters import Cluster
from lab.operating import until
from lab.outcome import arguments, broken, verdict
from lab.quorum import SMALL

a = arguments(["left-in", "control"], ["left-in"])

with Cluster(a.binary, [*SMALL, "--idle-timeout-ms", "600000"]) as C:
    members, logs = C.role("catalog"), C.role("log")

    def serves():
        return C.api("GET", "databases", timeout=3)[0] == 200

    def rebuild(options, lateness):
        C.wipe(*members)
        C.start(*[n for n in C.nodes if n not in members + logs])
        C.start(members[0], extra=["--rebuild", *options])
        C.start(*members[1:], extra=options)
        until(serves, lateness)
        C.start(*logs)
        if not until(serves, 60) or C.wait_healthy():
            broken("a rebuild did not end")

    C.create("shop", "CREATE TABLE t (x)")
    C.evict("shop")
    time.sleep(2)
    # A deletion waits for the backup, even one of nothing.
    C.api("DELETE", "databases/nothing")
    C.snapshot("store-1")
    C.kill(*C.nodes)
    without = ["--rebuild-without", ",".join(logs)]
    rebuild(without, 60)
    C.must("shop", "INSERT INTO t VALUES (1)")
    C.kill(*C.nodes)
    C.put_back("store-1")
    rebuild(without if "left-in" in a.cases else [], 20)
    [[rows]] = C.must("shop", "SELECT count(*) FROM t")
verdict(rows != 1, f"one row was acknowledged, and the table has {rows}")
