"""New tokens get 503 early in an outage of the store, since the notes of earlier calls keep their room though the backup has them.

Some thousand tokens are made while all is well, and then twenty a second go on being made for 15 s. The store stops, and 3,000 more are asked for.
  steady   as said
  control  none is made in those 15 s
docs/catalog.md: log nodes "keep the audit entries of about 5,000 new tokens, exports and restores". Right: all 3,000 are made."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab.clusters import Cluster
from lab.core import CALM
from lab.outcome import arguments, broken, verdict

A = arguments(["steady", "control"], ["steady"], earlier=7500)
with Cluster(A.binary, [*CALM, "--log-nodes", "3"]) as C:
    C.create("shop")
    refusals = []

    def token(_=None):
        if refusals:
            return False
        status, _, body = C.api("POST", "databases/shop/tokens", {"access": "read_write"})
        if status != 200:
            refusals.append(f"{status} {body['message']}")
        return status == 200

    def tokens(count):
        with ThreadPoolExecutor(8) as pool:
            return sum(pool.map(token, range(count)))

    tokens(A.earlier)
    for _ in range(300):
        if "steady" in A.cases:
            token()
        time.sleep(0.05)
    if refusals:
        broken(refusals[0])
    C.kill("store-1")
    made = tokens(3000)
verdict(refusals, f"{made} of 3,000 tokens were made in the outage {refusals[:1]}")
