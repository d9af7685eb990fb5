"""A database that has lost no row takes no more commits, since the store lost packs that hold only a dropped table's free pages.

Now: every row reads and integrity_check says ok, but each commit gets DAMAGED, also after an eviction. So does VACUUM, which would end the need for the packs.
Right: VACUUM commits, and the database then takes writes and can be exported. `control` loses nothing."""

import time

from lab.clusters import Cluster, series
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.storage import objects, on, until

a = arguments(["lost", "control"], ["lost"])
s3, page = Mock(), [f"--node-option=page={o}" for o in ("--disk-cache-mb=4", "--warm-mb=0")]

with Cluster(a.binary, on(s3, "--page-servers", "1", *page)) as C:
    id = C.do(
        "PUT",
        "databases/shop/file",
        C.file("CREATE TABLE notes(v); CREATE TABLE t(id INTEGER PRIMARY KEY, state, v);"),
    )["id"]

    def write():
        return C.read("shop", "INSERT INTO notes VALUES (1)")

    write()
    C.evict("shop")
    C.must("shop", series(20000) + "INSERT INTO t SELECT i, 10, randomblob(900) FROM n")
    C.evict("shop")
    packs = [key for key, size in objects(s3, id).items() if 9e6 < size < 1e7] or broken(
        "no pack has the expected size"
    )
    C.must("shop", "DROP TABLE t")
    C.evict("shop")
    C.must("shop", "SELECT * FROM notes")
    C.do("POST", "databases/shop/suspend", {})
    time.sleep(6)
    if "lost" in a.cases:
        for key in packs:
            del s3.objects[key]
    write()
    until(lambda: C.metric("page-1", "tidewell_page_stopped_databases"), 6)
    if C.read("shop", "PRAGMA integrity_check") != [["ok"]]:
        broken("a page that is in use was lost")
    print("VACUUM:", C.read("shop", "VACUUM"))
    C.evict("shop")
    refusal, export = write(), C.api("GET", "databases/shop/file")[0]
    verdict(
        refusal or export != 200,
        f"no row is lost; after VACUUM a write gives {refusal or 'success'}, and an export {export}",
    )
