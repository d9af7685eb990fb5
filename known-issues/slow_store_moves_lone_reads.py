"""The whole store takes 0.9 to 1 s a request, for every page server alike. Three awake databases read pages that their page servers have cached,
and cold ones wake one after another. Those leave their sound page servers, and their first queries take longer.

Passes if no database leaves its page server.
`control` has the usual store, of 50 to 300 ms."""

import random
import threading
import time

from lab.clusters import QUICK_STORE, Cluster, now, pmap, series
from lab.outcome import arguments, verdict
from lab.storage import SMALL

options = arguments(["slow", "control"], ["slow"], ms=1000)
faults = []
for case in options.cases:
    with Cluster(
        options.binary,
        QUICK_STORE
        + SMALL
        + ["--computes", "1", "--page-servers", "3", "--node-option=compute=--cache-mb=1"],
    ) as cluster:
        warm, cold = [f"w{i}" for i in range(3)], [f"c{i}" for i in range(8)]
        pmap(
            lambda d: (
                cluster.create(
                    d, "CREATE TABLE t (x)", series(6000) + "INSERT INTO t SELECT randomblob(900) FROM n"
                ),
                cluster.evict(d),
            ),
            warm + cold,
        )
        cluster.kill(*cluster.role("page"))
        cluster.wipe(*cluster.role("page"))
        cluster.start(*cluster.role("page"))
        cluster.wait_healthy()
        for d in warm:
            cluster.must(d, "SELECT count(*) FROM t")

        def one(d):
            return cluster.must(d, f"SELECT length(x) FROM t WHERE rowid = {random.randint(1, 6000)}")

        stop = threading.Event()

        def browse():
            while not stop.wait(0.05):
                [one(d) for d in warm]

        browser = threading.Thread(target=browse, daemon=True)
        browser.start()
        time.sleep(1)
        least, most = (options.ms - 100, options.ms) if case == "slow" else (50, 300)
        cluster.faults(latency_ms=[least, most])
        took = []
        for d in cold:
            t = now()
            one(d)
            took.append(round(now() - t, 1))
        stop.set()
        browser.join()
        left = cluster.metric("compute-1", "tidewell_compute_page_servers_left_total")
        line = (
            f"{case}: {left:.0f} databases left a sound page server in {len(cold)} wakes, which took {took} s"
        )
        print(line, flush=True)
        if left:
            faults.append(line)
verdict(faults, "; ".join(faults) or "no database moved")
