"""Without the catalog, an awake database is out of reach of a team's token.

A team's database is awake. Every catalog member is killed, and 6 s later a row is inserted.

  team_token  with the team's token, whose revocation only the catalog could tell
  control     with the database's token

Right: the row is committed.
"""

import time

from lab.clusters import QUICK_STORE, Cluster
from lab.core import CALM, TABLE
from lab.outcome import arguments, broken, short, verdict

options = arguments(["team_token", "control"], ["team_token"])
lines = []
for case in options.cases:
    with Cluster(options.binary, [*QUICK_STORE, *CALM, "--idle-timeout-ms", "600000"]) as cluster:
        team = cluster.do("POST", "teams", {"name": "red"})["token"]
        cluster.do("POST", "databases", {"name": "shop"}, token=team)
        own = cluster.do("POST", "databases/shop/tokens", {"access": "read_write"})["token"]
        cluster.must("shop", TABLE, token=team)
        cluster.kill(*cluster.role("catalog"))
        time.sleep(6)
        error = cluster.sql(
            "shop", "INSERT INTO t VALUES (1, 0)", token=team if case == "team_token" else own
        )[0]
        if error:
            if "UNAVAILABLE" not in error:
                broken(f"{case}: {short(error)}")
            lines.append(f"{case}: {short(error, 120)}")
verdict(lines, "; ".join(lines) or "the row was committed")
