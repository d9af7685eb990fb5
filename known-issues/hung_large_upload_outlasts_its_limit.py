"""The store never answers one database's large uploads, while another database on the same compute goes on committing large transactions.

Passes if the first is refused within a minute, which is time for the gateway's second try.
`control` leaves the other database idle."""

import threading
import time

from lab.clusters import Cluster, now
from lab.mock_store import Mock
from lab.outcome import arguments, verdict

LARGE = "INSERT INTO t VALUES (randomblob(9000000))"

options = arguments(["beside", "control"], ["beside"])
faults = []
for case in options.cases:
    store = Mock()
    with Cluster(
        options.binary, ["--store-url", store.url, "--computes", "1", "--log-disk-limit-mb", "64"]
    ) as cluster:
        for name in ["hung", "other"]:
            cluster.create(name, "CREATE TABLE t (x)")
        folder = cluster.do("GET", "databases/hung")["id"] + "/large/"
        store.hook = lambda method, key, *_: time.sleep(3600) if method == "PUT" and folder in key else None
        stop = threading.Event()

        def commit():
            while not stop.wait(5) and case == "beside":
                cluster.sql("other", LARGE)

        other = threading.Thread(target=commit)
        other.start()
        began = now()
        error = cluster.sql("hung", LARGE, timeout=60)[0]
        line = f"{case}: after {now() - began:.0f} s, {error}"
        stop.set()
        other.join()
        print(line, flush=True)
        if "UNAVAILABLE" not in str(error):
            faults.append(line)
verdict(faults, "; ".join(faults) or "it was refused in time")
