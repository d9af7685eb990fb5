"""On one core, crowds of writers and readers work on 40 databases, each of which outgrows the computes' caches.

Now: a database can commit nothing for a minute, while others commit.
Right: each commits in that minute. `control` has every core."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab.clusters import QUICK_STORE, Cluster, pmap, series
from lab.outcome import arguments, verdict

a = arguments(["starved", "control"], ["starved"])
NAMES = [f"d{i}" for i in range(40)]
WRITERS, READERS = 2, 20
ROWS = 50_000
SMALL_CACHES = ["--node-option", "compute=--cache-mb=8", "--node-option", "page=--cache-mb=16"]

with Cluster(a.binary, QUICK_STORE + SMALL_CACHES) as C:
    fill = series(ROWS) + "INSERT INTO t SELECT i, 0, randomblob(400) FROM n"
    C.create("source", "CREATE TABLE t(id INTEGER PRIMARY KEY, n, body)", fill)
    C.evict("source")
    pmap(
        lambda name: C.do("POST", "databases", {"name": name, "from": {"database": "source", "copy": True}}),
        NAMES,
    )
    if "starved" in a.cases:
        C.keep_to_one_core()
    end = time.monotonic() + 60
    commits = dict.fromkeys(NAMES, 0)

    def work(name, writes):
        while (left := end - time.monotonic()) > 0:
            rows = ",".join(str(random.randint(1, ROWS)) for _ in range(200))
            sql = f"UPDATE t SET n = n + 1 WHERE id IN ({rows})" if writes else "SELECT sum(n) FROM t"
            if C.sql(name, sql, timeout=left)[0] is None:
                commits[name] += writes
            else:
                time.sleep(2)

    jobs = [(name, writes) for name in NAMES for writes in [True] * WRITERS + [False] * READERS]
    with ThreadPoolExecutor(len(jobs)) as pool:
        list(pool.map(lambda job: work(*job), jobs))
verdict(min(commits.values()) == 0, f"commits in a minute, by database: {sorted(commits.values())}")
