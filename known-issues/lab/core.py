"""What the checks of the log and the catalog share: slow disks, a private network, and clients that keep count."""

import time

from lab.clusters import now

# Nodes that poll for their next message would only take CPU from each other here.
CALM = [f"--node-option={role}=--spin-us=0" for role in ("gateway", "compute", "log")]


def until(test, limit, step=0.1):
    """Polls until `test` gives something true, and gives its last result."""
    end = now() + limit
    while not (result := test()) and now() < end:
        time.sleep(step)
    return result


def row(C, db):
    return C.do("GET", f"databases/{db}")


def values(C, db, **k):
    """The set of x in table t, or the error as text."""
    rows = C.read(db, "SELECT x FROM t", **k)
    return rows if isinstance(rows, str) else {r[0] for r in rows}
