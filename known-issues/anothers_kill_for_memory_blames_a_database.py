"""A compute that got SIGKILL blames its largest database, if the kernel kills any process for memory before it restarts.

A database holds 110 MB in a transaction, and its compute is killed and started again, twice.

  trigger  the machine's count of kills for memory changes meanwhile. No test may exhaust its machine, so this changes
           the count in the compute's note instead
  control  it doesn't change

Right: the database is not set aside, since the kernel didn't kill its compute.
"""

from pathlib import Path

from lab.clusters import QUICK_STORE, Cluster, call, statement
from lab.core import CALM, row, until
from lab.outcome import arguments, broken, verdict

FILL = """CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1100)
    SELECT zeroblob(100000) FROM n"""


def is_set_aside(cluster, case):
    cluster.create("shop", "SELECT 1")
    note = Path(cluster.nodes["compute-1"]["data_dir"], "hog")
    for _ in range(2):
        body = {"requests": [{"type": "execute", "stmt": statement(s)} for s in ("BEGIN", FILL)]}
        call(cluster.gateways[0], cluster.token, "POST", "/db/shop/v3/pipeline", body)
        if not until(lambda: note.exists() and note.read_text(), 30):
            broken("the compute noted nothing")
        cluster.kill("compute-1")
        if case == "trigger":
            note.write_text(note.read_text().rsplit(" ", 1)[0] + " 999999999\n")
        cluster.start("compute-1")
        if not until(lambda: not note.exists(), 30):
            broken("the compute didn't read its note")
    return until(lambda: row(cluster, "shop").get("set_aside_at"), 15)


options = arguments(["trigger", "control"], ["trigger"])
lines = []
for case in options.cases:
    with Cluster(options.binary, [*QUICK_STORE, *CALM, "--computes", "1"]) as cluster:
        if is_set_aside(cluster, case):
            lines.append(f"{case}: the database was set aside")
verdict(lines, "; ".join(lines) or "the database is still in service")
