"""What the checks of the operator's tools share: a store whose backup can fall behind or be damaged, and the runbooks of docs/."""

import time

from lab.clusters import now


def until(condition, limit, pause=0.1):
    end = now() + limit
    while not (got := condition()) and now() < end:
        time.sleep(pause)
    return got
