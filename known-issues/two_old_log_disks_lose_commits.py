"""If two of a commit's three log disks go back, and its compute loses its disk too, the commit is lost with no report.

A database commits 10 rows while the third log node of its segment is down, so that the other two have them.
Every node is killed, as by a power cut, and started again. The computes' disks are emptied first, and with them their receipts.

  rollback  both disks first go back to before the 10 rows
  control   only one does

Right: the database has every acknowledged row, or it refuses to serve, or a log names it as having lost commits.
"""

from lab.clusters import QUICK_STORE, Cluster
from lab.core import CALM, TABLE, reported, row, until, values
from lab.outcome import arguments, short, verdict

options = arguments(["rollback", "control"], ["rollback"])
lines = []
for case in options.cases:
    with Cluster(options.binary, QUICK_STORE + CALM + ["--log-nodes", "3"]) as cluster:
        cluster.create("shop", TABLE, "INSERT INTO t VALUES (0, 0)")
        database_id = row(cluster, "shop")["id"]
        old = ["log-1", "log-2"] if case == "rollback" else ["log-1"]
        for node in old:
            cluster.snapshot(node)
        cluster.kill("log-3")
        for x in range(1, 11):
            cluster.must("shop", f"INSERT INTO t VALUES ({x}, 0)")
        cluster.kill(*cluster.nodes)
        for node in old:
            cluster.put_back(node)
        for node in cluster.role("compute"):
            cluster.wipe(node)
        cluster.start(*cluster.nodes)
        until(lambda: isinstance(values(cluster, "shop"), set), 120)
        seen = values(cluster, "shop")
        print(f"{case}: the database gives {short(seen)}")
        is_reported = case == "rollback" and (reported(cluster, "shop") or reported(cluster, database_id))
        if isinstance(seen, str):
            if case == "control":
                lines.append(f"control: {seen}")
        elif len(seen) < 11 and not is_reported:
            lines.append(
                f"{case}: {11 - len(seen)} of 11 acknowledged rows are gone, with no error and no report"
            )
verdict(lines, "; ".join(lines) or "no row is lost silently")
