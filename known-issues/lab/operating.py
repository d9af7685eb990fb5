"""What the checks of the operator's tools share: a store whose backup can fall behind or be damaged, and the runbooks of docs/."""

import re
import time

from lab.clusters import now


def until(condition, limit, pause=0.1):
    end = now() + limit
    while not (got := condition()) and now() < end:
        time.sleep(pause)
    return got


def settle(C, *names):
    """Suspends the databases, and gives the page servers time to let go of them."""
    for db in names:
        C.do("POST", f"databases/{db}/suspend", {})
    time.sleep(1.5)


def patient(C, db, sql, limit=25, **k):
    """Reads, and tries again while the answer is 503."""
    end = now() + limit
    while (
        isinstance(got := C.read(db, sql, timeout=30, **k), str)
        and re.match("503|0 |-1 ", got)
        and now() < end
    ):
        time.sleep(0.5)
    return got
