"""A partial copy's query never returns if the gateway refuses one fetch of its pages.

A pyturso partial copy reads a row that it hasn't fetched yet. In `outage`, every page server is stopped for 25 s, so the
fetch gets 503. In `revoked`, its token has been revoked.

Now: the client neither asks again nor reports the error. The query is still waiting 20 s after the page servers are back.
Right: the query gives its row or an error.
`control` has no fault. It needs: pip install pyturso==0.8.4
"""

import threading

from lab.clients import database
from lab.clusters import series
from lab.outcome import arguments
from lab.sync import Copy, Relay, judge, need_pyturso

a = arguments(["outage", "revoked", "control"], ["outage", "revoked"])
need_pyturso()


def case(C, name):
    token = database(
        C,
        name,
        "CREATE TABLE cold (id INTEGER PRIMARY KEY, v)",
        series(2000) + "INSERT INTO cold SELECT i, randomblob(1000) FROM n",
        idle_timeout_ms=600000,
    )
    relay = Relay(C.gateways[0])
    copy = Copy("py-turso", f"{C.root}/{name}.db", f"{relay.url}/db/{name}", token, prefix=128 << 10)
    copy.pull()
    relay.seen.clear()
    back = threading.Timer(25 * (name == "outage"), C.start, C.role("page"))
    if name == "outage":
        C.kill(*C.role("page"))
    if name == "revoked":
        C.do("DELETE", f"databases/{name}/tokens")
    back.start()
    answer = copy.tries(
        "sql", "SELECT length(v) FROM cold WHERE id = 1500", limit=45 if name == "outage" else 20
    )
    back.join()
    copy.close()
    hangs = "status -9" in str(answer)
    print(
        f"{name}: the query gave {'no answer' if hangs else answer}; its requests got {[status for _, status in relay.seen]}"
    )
    if hangs:
        return f"no answer after a {relay.seen[-1][1] if relay.seen else 'request'}"


judge(a, case, "a query of a partial copy hangs", "each query ended")
