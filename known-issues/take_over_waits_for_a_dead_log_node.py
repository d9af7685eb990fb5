"""With one of a database's log nodes dead and another restarted, its take-over waits for an operator.

There are four log nodes. A database commits 10 rows. Every node is killed, as by a power cut, and all but one log node start again.

  member   the node that stays down is one of the database's three, so two sound disks hold every commit
  control  it is the fourth

Right: the database serves all 10 rows within 60 s, unaided.
"""

import time

from lab.clusters import QUICK_STORE, Cluster, now
from lab.core import CALM, TABLE, row, until, values
from lab.outcome import arguments, broken, short, verdict

options = arguments(["member", "control"], ["member"])
lines = []
for case in options.cases:
    with Cluster(options.binary, QUICK_STORE + CALM) as cluster:
        cluster.create("shop", TABLE, *[f"INSERT INTO t VALUES ({x}, 0)" for x in range(10)])
        time.sleep(3)
        members = row(cluster, "shop")["log_nodes"]
        dead = next(n for n in cluster.role("log") if (n in members) == (case == "member"))
        cluster.kill(*cluster.nodes)
        cluster.start(*[n for n in cluster.nodes if n != dead])
        time.sleep(1)
        t = now()
        said = []
        served = until(lambda: said.append(values(cluster, "shop")) or said[-1] == set(range(10)), 58, 1)
        line = f"{case}: without {dead}, " + (
            f"it serves after {now() - t:.1f} s"
            if served
            else f"after {now() - t:.0f} s it gives {short(said[-1], 260)}"
        )
        if not served:
            if not any(f"waits for {dead}" in str(answer) for answer in said):
                broken(line)
            lines.append(line)
verdict(lines, "; ".join(lines) or line)
