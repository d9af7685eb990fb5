"""The store never answers reads of one block of a database's history, and serves all else. That database is restored while another one commits and uploads.
The client gives up after 90 s, and writes on. Then the store recovers.

Checks that a restore whose reads get nowhere is refused (journal/bug-slow-rehearsal-refuses-a-restore.md). Passes if it is answered within 90 s,
and the later write stays. `control` has no other database at work."""

import threading
import time

from lab.clusters import Cluster, now, series
from lab.mock_store import Mock
from lab.outcome import arguments, verdict
from lab.storage import objects, on

options = arguments(["busy", "control"], ["busy"])
faults = []
FILL = series(1500) + "INSERT INTO t SELECT randomblob(500), randomblob(450) FROM n"
for case in options.cases:
    s3 = Mock()
    with Cluster(
        options.binary, on(s3, "--page-servers", "1", "--node-option=page=--upload-age-ms=1000")
    ) as cluster:
        id = cluster.do(
            "PUT",
            "databases/d/file?idle_timeout_ms=600000",
            cluster.file("CREATE TABLE t (x, y); CREATE TABLE u (x);" + FILL),
        )["id"]
        old = objects(s3, id)
        pack = max(old, key=old.get)
        cluster.must(
            "d",
            "UPDATE t SET x = randomblob(500)",
            "DROP TABLE t",
            "VACUUM",
            "CREATE TABLE t (x, y)",
            FILL,
            "INSERT INTO u VALUES (1)",
        )
        cluster.evict("d")
        cluster.must("d", "SELECT * FROM u")
        cluster.create("other", "CREATE TABLE t (x)")
        done, well = threading.Event(), threading.Event()

        def work():
            while case == "busy" and not done.wait(0.5):
                cluster.sql("other", "INSERT INTO t VALUES (1)")

        threading.Thread(target=work, daemon=True).start()

        def covers(range):
            a, b = range[6:].split("-")
            return bool(a and b) and int(a) <= old[pack] // 2 <= int(b)

        s3.hook = lambda method, key, _, h: (
            well.wait(200) and None
            if method == "GET" and key == pack and covers(h.get("Range", "bytes=-"))
            else None
        )
        began = now()
        status, _, body = cluster.api("POST", "databases/d/restore", {"position": 1}, timeout=90)
        took = now() - began
        write = cluster.read("d", "INSERT INTO u VALUES (99)") or "acknowledged"
        well.set()
        time.sleep(8)
        done.set()
        rows = cluster.read("d", "SELECT x FROM u")
        line = f"restore: {status} {body.get('code')} after {took:.0f} s; a later write: {write}; rows once the store is well: {rows}"
        print(case, line)
        if status == 0 or [99] not in rows:
            faults.append(line)
verdict(faults, "; ".join(faults) or "the restore was refused in time")
