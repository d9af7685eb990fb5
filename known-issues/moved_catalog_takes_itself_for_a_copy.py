"""A catalog that has moved, and has served since, takes itself for a copy when it later has to rebuild itself, and stops the cluster.

Every node is stopped and started again, and the cluster serves. Later one member is paused while a database is created. The other two
come back on empty disks, and the first goes on. No folder was ever copied.
  moved    the nodes started again at new addresses
  control  they kept theirs
docs/promises.md: if most catalog disks are lost, the catalog rebuilds itself. Right: it does, with no operator."""

import signal
import socket
import time

from lab.clusters import Cluster
from lab.core import TABLE
from lab.outcome import arguments, broken, verdict
from lab.quorum import SMALL

A = arguments(["moved", "control"], ["moved"])
with Cluster(A.binary, SMALL) as C:
    C.create("shop", TABLE)
    C.evict("shop")
    C.kill(*C.nodes)
    if "moved" in A.cases:
        moving = [it for it in C.nodes.values() if it["role"] not in ("gateway", "store")]
        for old, spare in {it["address"]: socket.create_server(("127.0.0.1", 0)) for it in moving}.items():
            with spare:
                new = f"127.0.0.1:{spare.getsockname()[1]}"
            for node in C.nodes.values():
                node["command"] = [
                    ",".join(new if it == old else it for it in word.split(",")) for word in node["command"]
                ]
    C.start(*C.nodes)
    if C.wait_healthy(30):
        broken("the cluster did not start again")
    C.must("shop", "INSERT INTO t VALUES (1, 0)")
    time.sleep(5)
    survivor, *others = C.role("catalog")
    C.send(survivor, signal.SIGSTOP)
    time.sleep(4)
    C.create("late", TABLE)
    C.kill(*others)
    C.wipe(*others)
    C.start(*others)
    C.send(survivor, signal.SIGCONT)
    C.wait_healthy(30)
    status, _, body = C.api("GET", "databases/late", timeout=25)
verdict(status != 200, f"the catalog answers {status} {body.get('message', '')}")
