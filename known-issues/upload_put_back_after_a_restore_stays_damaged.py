"""A large commit stays DAMAGED for good although the object that the store had lost is put back, if a restore came in between.

The store loses one object of a large transaction's upload before the page server has read it. The operator restores the database to the
position before, as the refusal advises. The object is then put back, and the large commit's position is exported.
  restored  as said
  control   the object is put back before the restore
docs/disk-tier.md records this as a cost of 1561838d. Right, as before that: the export succeeds, since the store has all that it was given."""

import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.storage import on, until

A = arguments(["restored", "control"], ["restored"])
s3, gone = Mock(), {}
with Cluster(A.binary, on(s3, "--page-servers", "1", "--node-option=log=--log-disk-limit-mb=80")) as C:
    C.create("shop", "CREATE TABLE t(v)")
    C.evict("shop")

    def lose(method, key, *_):
        if method == "GET" and key.endswith("/manifest") and key in s3.objects:
            gone[key] = s3.objects.pop(key)

    def put_back():
        s3.hook = None
        s3.objects.update(gone)
        time.sleep(3)

    def export():
        return C.api("GET", "databases/shop/file?position=2")

    s3.hook = lose
    C.must("shop", series(15000) + "INSERT INTO t SELECT randomblob(900) FROM n")
    if not until(lambda: gone, 10):
        broken("nothing was lost")
    if "control" in A.cases:
        put_back()
    restored = C.api("POST", "databases/shop/restore", {"position": 1})[0]
    time.sleep(3)
    put_back()
    until(lambda: export()[0] == 200, 20, 1)
    status, _, body = export()
said = "" if status == 200 else body["message"]
verdict(
    status != 200, f"the restore gave {restored}. With the manifest back, the export gives {status} {said}"
)
