"""The options of a small cluster."""

SMALL = [
    "--log-nodes",
    "3",
    *[
        f"--node-option={r}={o}"
        for r in ("gateway", "compute", "page", "log", "catalog")
        for o in ("--threads=2", "--spin-us=0")
    ],
]
