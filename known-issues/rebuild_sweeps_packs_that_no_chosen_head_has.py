"""The backup lacks a branch, one object of its parent is damaged or away, the machines restart, and the catalog is rebuilt. The operator puts the
object back. The parent deletes the branch's packs, which were sound.

Passes if the branch has its rows in the end.
  only      the ledger of the parent's only head is damaged, and the backup has no head
  recorded  the same, but the backup has that head, and the parent's history then expires
  older     a chunk of the parent's history is away, and the backup has an older, intact head
  control, control_only, control_recorded   `older`, `only` and `recorded` with nothing damaged"""

import subprocess
import time

from lab.clusters import Cluster, series
from lab.mock_store import SLOW_DOWN, Mock
from lab.outcome import arguments, verdict
from lab.rebuild import rebuild
from lab.storage import flip, grace, objects, on

options = arguments(
    ["only", "recorded", "older", "control", "control_only", "control_recorded"],
    ["only", "recorded", "older"],
)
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
        if case.endswith("only"):
            refuse_backup()
        cluster.must("d", "CREATE TABLE t (x)", FILL)
        if case in ("older", "control"):
            cluster.evict("d")
            refuse_backup()
            cluster.must("d", FILL)
            cluster.do("POST", "databases", {"name": "early", "from": {"database": "d"}})
        if case.endswith("recorded"):
            cluster.evict("d")
            cluster.must("d", "DELETE FROM t", "VACUUM", FILL)
            cluster.evict("d")
        cluster.must("d", "DELETE FROM t", FILL)
        parent = cluster.must("d", SUM)
        cluster.evict("d")
        last = head()
        if case.endswith("recorded"):
            refuse_backup()
        b = cluster.do("POST", "databases", {"name": "b", "from": {"database": "d"}})["id"]
        right = cluster.must("b", "INSERT INTO t VALUES (randomblob(9))", SUM)
        cluster.evict("b")
        cluster.kill(*cluster.role("catalog"))
        s3.hook = None
        cluster.kill(*cluster.role("log"), "page-1")
        before = objects(s3, id)
        print(case, "|", before, last)
        away = {}
        if case in ("only", "recorded"):
            away = {last: s3.objects[last]}
            flip(s3, last, -30)
        if case == "older":
            records = sorted((k for k in before if "/2-" in k), key=before.get)[-2]
            away = {records: s3.objects.pop(records)}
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
        s3.objects.update(away)
        cluster.evict(b)
        cluster.kill("page-1")
        cluster.start("page-1")
        cluster.wait_healthy()
        if case.endswith("recorded"):
            cluster.do("PATCH", "databases/d", {"history_ms": 1000})  # in place of waiting for a day
        for _ in range(4 if case.endswith("recorded") else 2):
            cluster.must("d", "DELETE FROM t", "VACUUM", FILL)
            cluster.evict("d")
            time.sleep(4)
        cluster.kill("page-1")
        cluster.start("page-1")
        cluster.wait_healthy()
        after = cluster.read(b, SUM)
        line = f"the branch had {right}, has {first} after the rebuild, and {after} in the end"
        print(
            case,
            "|",
            line,
            "oldest",
            show("d")["oldest_position"],
            "deleted",
            s3.deleted & set(before),
            flush=True,
        )
        if after != right:
            faults.append(f"{case}: {line}")
verdict(faults, "; ".join(faults) or "both kept their rows")
