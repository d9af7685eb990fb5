"""What the checks of storage share: a stream, a small cluster on mock_store.py, and a node's nameless scratch files."""

import time

from lab.clusters import now

SMALL = [
    "--log-nodes",
    "3",
    *[
        f"--node-option={r}={o}"
        for r in ("gateway", "compute", "page", "log", "catalog")
        for o in ("--threads=2", "--spin-us=0")
    ],
]


def on(s3, *more):
    return ["--store-url", s3.url, *SMALL, *more]


def objects(s3, id):
    return {k: len(v[0]) for k, v in list(s3.objects.items()) if k.startswith(f"db/{id}/")}


def until(test, seconds, pause=0.2):
    """The test's first true answer, or its last."""
    end = now() + seconds
    while not (answer := test()) and now() < end:
        time.sleep(pause)
    return answer
