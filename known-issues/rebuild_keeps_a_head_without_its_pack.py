"""While the store refuses the catalog's backup, a database is written and suspended, and a branch of it is made and wholly rewritten. The store loses the
parent's pack, the machines restart, and every catalog disk is lost. The log nodes have all the parent's commits, but the rebuild takes its broken head.

Passes if the parent has its rows. `control` loses no pack."""

import subprocess
import time

from lab.clusters import Cluster, series
from lab.mock_store import SLOW_DOWN, Mock
from lab.outcome import arguments, verdict
from lab.rebuild import rebuild
from lab.storage import grace, objects, on

options = arguments(["gone", "control"], ["gone"])
faults = []
FILL = series(300) + "INSERT INTO t SELECT randomblob(900) FROM n"
SUM = "SELECT count(*), sum(unicode(hex(substr(x, -7, 1))) * rowid) FROM t"
for case in options.cases:
    s3 = Mock()

    def refuse_backup():
        time.sleep(2)
        s3.hook = lambda method, key, *_: (
            SLOW_DOWN if method == "PUT" and key.startswith("catalog/backup/") else None
        )

    with Cluster(options.binary, on(s3, "--page-servers", "1", *grace(1000))) as cluster:

        def show(name):
            return cluster.do("GET", f"databases/{name}")

        def head():
            return show("d")["head"]["object"]["key"]

        cluster.create(
            "other", "CREATE TABLE t (x)", idle_timeout_ms=600000
        )  # its live record keeps the log's file
        cluster.create("d")
        id = show("d")["id"]
        refuse_backup()
        cluster.must("d", "CREATE TABLE t (x)", FILL)
        cluster.must("d", "DELETE FROM t", FILL)
        parent = cluster.must("d", SUM)
        cluster.evict("d")
        last = head()
        b = cluster.do("POST", "databases", {"name": "b", "from": {"database": "d"}})["id"]
        cluster.must("b", "DELETE FROM t", "VACUUM", FILL)
        right = cluster.must("b", "INSERT INTO t VALUES (randomblob(9))", SUM)
        cluster.evict("b")
        cluster.kill(*cluster.role("catalog"))
        s3.hook = None
        cluster.kill(*cluster.role("log"), "page-1")
        before = objects(s3, id)
        print(case, "|", before, last)
        if case == "gone":
            print("lost", pack := sorted(before, key=before.get)[-2])
            s3.objects.pop(pack)
        cluster.start(*cluster.role("log"), "page-1")
        rebuild(cluster, s3.url)
        time.sleep(8)
        cluster.start(*cluster.nodes)
        cluster.wait_healthy(40)
        print(case, "|", subprocess.getoutput(f"cat {cluster.dir}/*/rebuild-report.txt"))
        b = "b" if cluster.api("GET", "databases/b")[0] == 200 else f"recovered-{b}"
        first = cluster.read(b, SUM)
        has = cluster.read("d", SUM)
        print(
            case,
            "| after the rebuild: parent",
            parent,
            has,
            "branch",
            right,
            first,
            "deleted",
            s3.deleted & set(before),
            flush=True,
        )
        if has != parent:
            faults.append(f"{case}: the parent had {parent}, and has {has}")
verdict(faults, "; ".join(faults) or "both kept their rows")
