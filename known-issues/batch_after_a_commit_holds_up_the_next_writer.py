"""A request of very many steps that commits and then waits for the write lock again keeps out the next holder's.

With `--buffer-mb 2`, one request of 2,100 rows is all of a team's share. By default it takes two million JSON objects.
One stream holds the lock and another waits for it. The first sends COMMIT, and the second then sends its rows.

  trigger  the first stream's COMMIT has its own next transaction and rows behind it, in the same request
  control  it has nothing behind it

Right: the second stream commits.
"""

from concurrent.futures import ThreadPoolExecutor

from lab.clusters import QUICK_STORE, Cluster, call, statement
from lab.core import CALM, until
from lab.outcome import arguments, broken, short, verdict

ROWS = ["INSERT INTO t VALUES (1)"] * 2100


def send(cluster, baton, *sql):
    body = {"baton": baton, "requests": [{"type": "execute", "stmt": statement(s)} for s in sql]}
    return call(cluster.gateways[0], cluster.token, "POST", "/db/shop/v3/pipeline", body)[2]


def has_a_waiter(cluster):
    return len(cluster.do("GET", "databases/shop/running")["running"]) == 2


options = arguments(["trigger", "control"], ["trigger"])
lines = []
for case in options.cases:
    flags = [*QUICK_STORE, *CALM, "--node-option=compute=--buffer-mb=2"]
    with Cluster(options.binary, flags) as cluster, ThreadPoolExecutor() as pool:
        cluster.create("shop", "CREATE TABLE t (x)")
        first = send(cluster, None, "BEGIN IMMEDIATE", ROWS[0])["baton"]
        second = pool.submit(send, cluster, None, "BEGIN IMMEDIATE", ROWS[0])
        if not until(lambda: has_a_waiter(cluster), 8):
            broken("the second stream didn't wait")
        more = ["BEGIN IMMEDIATE", *ROWS, "COMMIT"] if case == "trigger" else []
        pool.submit(send, cluster, first, "COMMIT", *more)
        last = send(cluster, second.result()["baton"], *ROWS, "COMMIT")["results"][-1]
        if last["type"] != "ok":
            lines.append(f"{case}: {short(last['error']['message'], 120)}")
verdict(lines, "; ".join(lines) or "the second stream committed")
