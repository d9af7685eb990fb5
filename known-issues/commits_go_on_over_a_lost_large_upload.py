"""Commits are acknowledged, and lost, after Tidewell has itself said that the store lacks a large transaction's upload.

The store loses that upload before the page server has read it. An export gives DAMAGED, naming it. Three seconds later one of its rows is updated.
Now: the update commits, and gives DAMAGED once its compute has restarted.
Right: docs/disk-tier.md: once a loss is known, "commits give DAMAGED". The update is refused, or can be read back. `control` loses nothing."""

import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.storage import on

a = arguments(["lost", "control"], ["lost"])
s3, gone = Mock(), {}
with Cluster(
    a.binary, on(s3, "--page-servers", "1", "--node-option=log=--log-disk-limit-mb=80")
) as C:  # with small logs, 10 MB is large
    C.create("shop", "CREATE TABLE t(id INTEGER PRIMARY KEY, state, v)")
    C.evict("shop")

    def lose(method, key, *_):
        if method == "GET" and "/large/" in key and len(s3.objects.get(key, [b""])[0]) > 1e6:
            gone[key] = s3.objects.pop(key, None)

    if "lost" in a.cases:
        s3.hook = lose
    C.must("shop", series(15000) + "INSERT INTO t SELECT i, 10, randomblob(900) FROM n")
    status, _, told = C.api("GET", "databases/shop/file")
    if "lost" in a.cases and (status != 500 or "is missing" not in told["message"]):
        broken("the export did not meet the loss")
    time.sleep(3)
    if refusal := C.read("shop", "UPDATE t SET state = 20 WHERE id = 1000"):
        verdict(False, "the update was refused: " + refusal)
    stopped = C.metric("page-1", "tidewell_page_stopped_databases")
    C.kill(*C.role("compute"))
    C.start(*C.role("compute"))
    got = C.read("shop", "SELECT state FROM t WHERE id = 1000")
verdict(got != [[20]], f"the update was acknowledged, with {stopped} databases stopped, and reads as {got}")
