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


def on(s3, *more):
    return ["--store-url", s3.url, *SMALL, *more]


def objects(s3, id):
    return {k: len(v[0]) for k, v in list(s3.objects.items()) if k.startswith(f"db/{id}/")}


def flip(s3, key, offset):
    """One bit of a stored object."""
    data = bytearray(s3.objects[key][0])
    data[offset] ^= 1
    s3.objects[key] = (bytes(data), *s3.objects[key][1:])
