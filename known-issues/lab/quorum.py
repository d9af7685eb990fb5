"""What the scripts about lost and old log disks share. Standard library only."""

import time

from lab.clusters import QUICK_STORE, now
from lab.core import CALM, values

SMALL = QUICK_STORE + CALM + ["--log-disk-limit-mb", "64", "--node-option=catalog=--balance-above=1000000"]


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
