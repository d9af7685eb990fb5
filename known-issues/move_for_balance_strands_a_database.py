"""Forty databases are each written four times a second, all on one compute. A second compute starts, and the balancer begins to move them.
The catalog's members are paused as the first database has left, and before its next request wakes it. That database then gets no answer for as
long as the catalog is away, while its neighbours go on. Nobody asked for the move.

Checks O4 (without the catalog, awake databases go on committing). Right: every database commits while the catalog is paused.
`control` has the balancer off, and pauses the catalog after the same time."""

import asyncio
import time

from lab.clusters import QUICK_STORE, Cluster, now
from lab.outcome import arguments, verdict
from lab.stress import Client, Ledgers, say

A = arguments(["balance", "control"], ["balance"])
faults = []


async def run(case, c):
    cl = Client(c.gateways, c.token)
    c.kill("compute-2")
    await asyncio.sleep(3)
    w = Ledgers(cl, 40)
    await w.create()
    w.start(every=0.25)
    c.start("compute-2")
    c.leader()

    def watch():
        end = now() + (60 if case == "balance" else 10)
        while now() < end and not (c.metric("compute-1", "tidewell_compute_databases") or 40) < 40:
            time.sleep(0.002)
        c.pause(*c.role("catalog"))

    await asyncio.to_thread(watch)
    t = w.t()
    await asyncio.sleep(12)
    stuck = w.behind(t + 2)
    c.resume(*c.role("catalog"))
    await asyncio.sleep(3)
    await w.end()
    line = f"{len(stuck)} of 40 busy databases had no commit in the 12 s for which the catalog was paused"
    say(case, line, w.line(t))
    if await w.audit() or stuck:
        faults.append(line)
    return line


for case in A.cases:
    options = ["--balance-every-ms=1000", "--balance-above=" + ("10" if case == "balance" else "1000000")]
    with Cluster(A.binary, QUICK_STORE + ["--node-option=catalog=" + it for it in options]) as c:
        line = asyncio.run(run(case, c))
verdict(faults, "; ".join(faults) or line)
