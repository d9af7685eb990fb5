"""The whole cluster restarts, as after a loss of power. One catalog member's machine comes back with its clock 25 hours SLOW; all others are right.
Two members come back a second apart, and the third is retired as the README says. A database is deleted, and a table made and dropped.
Then the wrong clock is put right.

Passes if, seconds later, the deletion can be undone and the tables restored. `control` has the same wrong clock, but the third member starts before it."""

import time

from lab.clock import HOUR, Clocks
from lab.clusters import QUICK_STORE, Cluster
from lab.operator import cli
from lab.outcome import arguments, verdict
from lab.storage import SMALL

options = arguments(["lost", "control"], ["lost"])
faults = []
for case in options.cases:
    with Cluster(options.binary, SMALL + QUICK_STORE + ["--page-servers", "1", "--computes", "1"]) as cluster:
        clocks = Clocks(cluster, ["catalog-2"])
        cluster.create("gone", "CREATE TABLE t (x)")
        id = cluster.do("GET", "databases/gone")["id"]
        rest = [n for n, v in cluster.nodes.items() if v["role"] not in ("store", "catalog")]
        cluster.kill(*rest, *cluster.role("catalog"))
        clocks.set("catalog-2", -25 * HOUR)
        cluster.start("catalog-1", *["catalog-3"] * (case == "control"))
        time.sleep(1)
        cluster.start("catalog-2")
        time.sleep(1)
        cluster.start(*rest)
        time.sleep(3)
        print(
            case,
            "right clocks that were overruled:",
            [
                n
                for n in cluster.nodes
                if n != "catalog-2" and "clock differs" in open(f"{cluster.dir}/logs/{n}.log").read()
            ],
            flush=True,
        )
        if case == "lost":
            cli(cluster, options.binary, "nodes", "retire", "catalog-3", "--force", timeout=60, check=True)
        cluster.do("DELETE", "databases/gone")
        print(
            case,
            "deleted:",
            [
                (d["deleted_at"], d["erased_at"])
                for v in cluster.do("GET", "deleted").values()
                if isinstance(v, list)
                for d in v
            ],
            flush=True,
        )
        cluster.create("d")
        print(
            case,
            "writes:",
            cluster.read(
                "d",
                "CREATE TABLE precious AS SELECT 7 AS x",
                "DROP TABLE precious",
                "CREATE TABLE t (x)",
                timeout=5,
            )
            or "done",
            flush=True,
        )
        clocks.set("catalog-2", 0)
        time.sleep(4)
        cluster.must("d", "CREATE TABLE u (x)")
        cluster.evict("d")
        time.sleep(6)
        for what, path, body in (
            ("undelete", f"deleted/{id}/undelete", {}),
            ("restore", "databases/d/restore", {"position": 1}),
        ):
            status, _, answer = cluster.api("POST", path, body)
            print(case, what, status, flush=True)
            if status != 200:
                faults.append(f"{what}: {status} {answer.get('message')}")
verdict(faults, "; ".join(faults) or "one wrong clock moved nothing")
