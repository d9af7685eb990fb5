"""What the scripts about lost and old log disks share. Standard library only."""

import time

from lab.clusters import QUICK_STORE, now
from lab.core import CALM, reported, until, values

SMALL = QUICK_STORE + CALM + ["--log-disk-limit-mb", "64", "--node-option=catalog=--balance-above=1000000"]


def insert(C, xs, timeout=8):
    """Inserts each into the database `shop`, and gives those that were acknowledged."""
    return {x for x in xs if not C.sql("shop", f"INSERT INTO t VALUES ({x}, 0)", timeout=timeout)[0]}


def settled(C, limit=30):
    """The rows of `shop`, or the last refusal if it gives none within the limit."""
    end = now() + limit
    while (
        isinstance(seen := values(C, "shop", timeout=min(limit, 25)), str)
        and "DAMAGED" not in seen
        and now() < end
    ):
        time.sleep(0.3)
    return seen


def is_reported(C, id):
    """Whether a node has named the database in a report of lost commits. Receipts are checked every 2 s."""
    return until(lambda: reported(C, id) or reported(C, "shop"), 12, 0.5)
