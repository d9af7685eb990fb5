"""One `tidewell each query` of one team takes a gateway many times past its budget for answers.

A team has 100 small databases, and 100 whose names sort after those, and which each answer 400,000 rows of one digit (under 2 MB
as the command prints them). The query widens on the small answers, and then runs on all the others at once.

Right: docs/limits.md gives a team 256 MiB of a gateway for answers, and all teams 512 MiB. So the gateway stays under 1,000 MB.
control: the large answers sort first.
It can take 6 GB in all, and stops once the gateway passes 1,500 MB or a compute 2,500 MB.
"""

import re
import subprocess

from lab.clusters import QUICK_STORE, Cluster, pmap
from lab.operating import until
from lab.outcome import arguments, verdict

a = arguments(["rows", "control"], default=["rows"])
LIMIT, STOP = 1000, 1500
with Cluster(a.binary, QUICK_STORE) as C:

    def peak(n):
        return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{C.nodes[n]['pid']}/status").read())[1]) >> 10

    def peaks():
        return {n: peak(n) for n in C.role("gateway") + C.role("compute")}

    token = C.do("POST", "teams", {"name": "acme"})["token"]

    def make(i):
        is_large = (i >= 100) != ("control" in a.cases)
        C.do("POST", "databases", {"name": f"d{i:03}"}, token=token)
        C.must(f"d{i:03}", f"CREATE TABLE t AS SELECT {400_000 if is_large else 1} AS x", token=token)

    pmap(make, range(200))
    print("before, in MB:", peaks())
    sql = "SELECT value % 10 FROM t, generate_series(1, t.x)"
    query = subprocess.Popen(
        [a.binary, "each", "query", sql, "--prefix", "d", "--json"],
        stdout=subprocess.DEVNULL,
        env={"TIDEWELL_URL": C.gateways[0], "TIDEWELL_TOKEN": token},
    )
    until(
        lambda: query.poll() is not None or peak("gateway-1") > STOP or max(peaks().values()) > 2500, 45, 0.05
    )
    got, status = peaks(), query.poll()
    query.kill()
    query.wait()
verdict(got["gateway-1"] > LIMIT, f"the peaks in MB were {got}; the status of the command was {status}")
