"""What the checks of storage share: a stream, a small cluster on mock_s3.py, and a node's nameless scratch files."""

SMALL = [
    "--log-nodes",
    "3",
    *[
        f"--node-option={r}={o}"
        for r in ("gateway", "compute", "page", "log", "catalog")
        for o in ("--threads=2", "--spin-us=0")
    ],
]


def grace(ms):
    return [f"--node-option=page=--grace-ms={ms}"]
