"""If one catalog member dies just as the others restart, wakes stop until an operator acts.

A database is suspended. All three members are killed, and two start again.

  together  all three are killed at once, so that no pledge speaks for the dead one
  control   the third dies 5 s earlier, and the others restart in turn, 5 s apart

Right: the database wakes within 30 s, unaided.
"""

import time

from lab.clusters import QUICK_STORE, Cluster
from lab.core import CALM, TABLE, until, values
from lab.outcome import arguments, broken, short, verdict

options = arguments(["together", "control"], ["together"])
lines = []
for case in options.cases:
    with Cluster(options.binary, QUICK_STORE + CALM) as cluster:
        cluster.create("shop", TABLE, "INSERT INTO t VALUES (1, 0)")
        cluster.do("POST", "databases/shop/suspend", {})
        dead, *others = cluster.role("catalog")
        if case == "together":
            cluster.kill(dead, *others)
            cluster.start(*others)
        else:
            cluster.kill(dead)
            for member in others:
                time.sleep(5)
                cluster.kill(member)
                cluster.start(member)
        said = []
        if not until(lambda: said.append(values(cluster, "shop")) or said[-1] == {1}, 30, 1):
            line = f"{case}: after 30 s a wake gives {short(said[-1], 260)}"
            if not any("UNAVAILABLE" in str(answer) for answer in said):
                broken(line)
            lines.append(line)
verdict(lines, "; ".join(lines) or "the database wakes")
