"""Two log disks go back by one commit in a power cut, and that acknowledged commit is gone with no report.

A database commits a row, and the folders of two of its three log nodes are copied. The third node is paused, a second row is
acknowledged, and every node is killed at once, before the next stamp is due. All start again, the two on their copies.
`control` leaves the copies out. It is a race with the stamps, so it is tried up to --tries times.
Promises B1, B2 and D11 without its limit. Right: the row is there, or the database refuses, or a node reports the loss."""

import shutil
import time

from lab.clusters import Cluster
from lab.core import TABLE, row
from lab.outcome import arguments, broken, short, verdict
from lab.quorum import SMALL, insert, is_reported, settled

A = arguments(["old", "control"], ["old"], tries=5)


def attempt(case):
    with Cluster(A.binary, SMALL + ["--log-nodes", "3"]) as C:
        C.create("shop", TABLE)
        id = row(C, "shop")["id"]
        time.sleep(1.5)
        time.sleep(0.26 - time.time() % 0.25)  # stamps rest until a multiple of 250 ms
        acknowledged = insert(C, [1])
        time.sleep(0.06)
        for n in "log-1", "log-2":
            shutil.copytree(C.nodes[n]["data_dir"], f"{C.root}/old-{n}")
        C.pause("log-3")
        acknowledged |= insert(C, [2])
        C.kill(*C.nodes)
        if case == "old":
            C.put_back("log-1")
            C.put_back("log-2")
        C.start(*C.nodes)
        C.wait_healthy(15)
        seen = settled(C, 10)
        print(f"{case}: acknowledged {sorted(acknowledged)}, and then read {short(seen)}", flush=True)
        if isinstance(seen, str):
            if case == "control":
                broken(seen)
        elif acknowledged - seen and (case == "control" or not is_reported(C, id)):
            return f"{case}: an acknowledged row is gone, with no error and no report"


faults = [
    next(filter(None, (attempt(case) for _ in range(1 if case == "control" else A.tries))), None)
    for case in A.cases
]
verdict(any(faults), "; ".join(filter(None, faults)) or "no row was lost silently")
