"""What the checks of the operator's tools share: a store whose backup can fall behind or be damaged, and the runbooks of docs/."""

import subprocess


def cli(cluster, binary, *words, **k):
    return subprocess.run(
        [binary, *words],
        env={"TIDEWELL_DIR": cluster.dir, "TMPDIR": cluster.root},
        capture_output=True,
        text=True,
        **k,
    )
