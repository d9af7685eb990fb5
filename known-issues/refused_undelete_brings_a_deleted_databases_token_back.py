"""After an undelete that was refused, a rebuild from an old bucket doesn't name the deletion, and the deleted database's token works again.

The bucket is copied. `shop` is deleted, and another database takes its name. The catalog's disks and the bucket are then lost, and the
catalog is rebuilt from the copy, with every log disk sound. The operator accepts that with --keep-tokens.
  refused  before the loss, someone tried to undelete the first `shop`, and got 409 since its name was taken
  reset    nobody did, but `shop` was reset just before its deletion, which gave it another id
  control  neither
docs/recovery.md#accepting-a-rebuild. Right: the report names the deletion, and the deleted database's token stays dead."""

import json
import time

from lab.clusters import Cluster
from lab.core import TABLE, row, until, values
from lab.outcome import arguments, broken, verdict
from lab.quorum import SMALL, settled

A = arguments(["refused", "reset", "control"], ["refused", "reset"])
faults = []
for case in A.cases:
    with Cluster(A.binary, SMALL) as C:
        C.create("main", TABLE)
        C.create("shop", "INSERT INTO t VALUES (7, 0)", **{"from": {"database": "main"}})
        C.create("next", TABLE)
        id = row(C, "shop")["id"]
        token = C.do("POST", "databases/shop/tokens", {"access": "read_write"})["token"]
        C.evict("shop")
        C.evict("next")
        time.sleep(3)
        C.snapshot("store-1")
        if case == "reset":
            C.do("POST", "databases/shop/reset", {})
        C.do("DELETE", "databases/shop")
        C.do("POST", "databases/next/rename", {"name": "shop"})
        if case == "refused" and (answer := C.api("POST", f"deleted/{id}/undelete", {}))[0] != 409:
            broken(f"the undelete gave {answer}")
        if not C.sql("shop", "SELECT 1", token=token)[0]:
            broken("the token outlived its database")
        time.sleep(3)
        members = C.role("catalog")
        C.kill(*C.nodes)
        C.wipe(*members)
        C.put_back("store-1")
        C.start(members[0], extra=["--rebuild"])
        C.start(*C.nodes)
        if not until(lambda: C.api("GET", "rebuild", timeout=10)[0] == 200, 60, 0.5):
            broken("there was no rebuild")
        report = json.dumps(C.do("GET", "rebuild"))
        C.do("POST", "rebuild/accept", {"tokens": "keep"})
        settled(C)
        time.sleep(2)
        seen = values(C, "shop", token=token)
        print(f"{case}: {report}\n  the old token gets {seen}", flush=True)
        if "deletion of database shop" not in report:
            faults.append(f"{case}: the report doesn't name the deletion")
        if not isinstance(seen, str):
            faults.append(f"{case}: the deleted database's token reads {seen}")
verdict(faults, "; ".join(faults) or "the deletion is named, and its token stays dead")
