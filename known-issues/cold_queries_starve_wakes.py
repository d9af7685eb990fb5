"""On one core, one team runs a cold query on each of 60 databases, while another wakes its own.

Now: those wakes can take several seconds.
Right: none takes over 2 s. `control` has no queries."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab.clusters import QUICK_STORE, Cluster, pmap, series
from lab.outcome import arguments, verdict

a = arguments(["crowded", "control"], ["crowded"])
COUNTS = {"noisy": 60 if "crowded" in a.cases else 0, "quiet": 20}

with Cluster(a.binary, QUICK_STORE) as C:
    for team, count in COUNTS.items():
        C.do("POST", "teams", {"name": team})
        fill = series(100_000) + "INSERT INTO o SELECT i, i % 500, randomblob(200) FROM n"
        table = "CREATE TABLE o(id INTEGER PRIMARY KEY, c, body)"
        C.create(team, table, "CREATE INDEX by_c ON o(c)", fill, team=team)
        C.evict(team)
        copy = {"team": team, "from": {"database": team, "copy": True}}
        copies = [{"name": f"{team}{i}", **copy} for i in range(count)]
        pmap(lambda body: C.do("POST", "databases", body), copies)
    C.faults(latency_ms=[50, 300])
    C.keep_to_one_core()

    def wake(i):
        time.sleep(i / 5)
        began = time.monotonic()
        C.sql(f"quiet{i}", "SELECT c FROM o WHERE id = 77777")
        return time.monotonic() - began

    with ThreadPoolExecutor(sum(COUNTS.values())) as pool:
        for i in range(COUNTS["noisy"]):
            pool.submit(C.sql, f"noisy{i}", "SELECT count(body) FROM o WHERE c = 7")
        longest = max(pool.map(wake, range(COUNTS["quiet"])))
verdict(longest > 2, f"the other team's slowest wake took {longest:.1f} s")
