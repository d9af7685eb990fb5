"""What the checks of the log and the catalog share: slow disks, a private network, and clients that keep count."""

import time

from lab.clusters import now


def until(test, limit, step=0.1):
    """Polls until `test` gives something true, and gives its last result."""
    end = now() + limit
    while not (result := test()) and now() < end:
        time.sleep(step)
    return result


def row(C, db):
    return C.do("GET", f"databases/{db}")
