"""The store loses the object with a database's latest records, and its page server restarts. A restore to an earlier, sound position is refused.

Right: docs/recovery.md: "restore the database to a position that doesn't need it". That position exports, so the restore succeeds. `control` loses nothing."""

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.storage import objects, on, until

a = arguments(["lost", "control"], ["lost"])
s3 = Mock()
with Cluster(a.binary, on(s3, "--page-servers", "1", "--node-option=page=--disk-cache-mb=4")) as C:
    id = C.do(
        "PUT",
        "databases/shop/file",
        C.file("CREATE TABLE t(v);" + series(20000) + "INSERT INTO t SELECT randomblob(900) FROM n"),
    )["id"]
    C.must("shop", series(9000) + "INSERT INTO t SELECT randomblob(900) FROM n")
    C.evict("shop")
    old = objects(s3, id)
    C.must("shop", series(6000) + "INSERT INTO t SELECT randomblob(900) FROM n")
    C.do("GET", "databases/shop/file")
    C.kill("page-1")
    chunks = [key for key, size in objects(s3, id).items() if key not in old and size > 3e6] or broken(
        "no records went up"
    )
    if "lost" in a.cases:
        del s3.objects[chunks[0]]
    C.start("page-1")
    C.do("GET", "databases/shop/file?position=0")

    def restore():
        return C.api("POST", "databases/shop/restore", {"position": 0})

    is_done = until(lambda: restore()[0] == 200, 15, 1)
    verdict(not is_done, f"position 0 exports, and a restore to it gives {restore()[::2]}")
