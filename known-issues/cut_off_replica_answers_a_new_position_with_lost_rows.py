"""After an accepted loss, a replica that is cut off answers `Tidewell-Min-Position` of a new commit with the lost commit of that position.

While the store refuses writes, a database commits 'lost' at position 2, and its replica reads that. The replica's compute is cut from all
but the second gateway, and that from the catalog. The three log disks are lost, the primary and the page servers restart, and the loss is accepted. A client commits 'new',
again at position 2, and reads the replica with that minimum position through the second gateway.
Right: it sees 'new', or is refused (R1, R2, D15). In `control` the replica isn't cut off."""

import time
from concurrent.futures import ThreadPoolExecutor

from lab.clusters import QUICK_STORE, Cluster, call, now, plain
from lab.core import row, until
from lab.outcome import arguments, verdict

A = arguments(["trigger", "control"], ["trigger"])
options = [
    w
    for role in ("compute", "log", "page", "catalog", "gateway")
    for w in ("--node-option", role + "=--no-detours")
]
with Cluster(A.binary, QUICK_STORE + ["--gateways", "2", *options]) as C:

    def replica(position):
        st, h, b = call(
            C.gateways[1],
            C.token,
            "POST",
            "/db/shop/replica/v3/pipeline",
            {"requests": [{"type": "execute", "stmt": {"sql": "SELECT x FROM t"}}]},
            {"Tidewell-Min-Position": str(position)},
        )
        return (
            (plain(b["results"][0]["response"]["result"]["rows"]), h["tidewell-position"]) if st == 200 else b
        )

    C.through_relay()
    C.create("shop", "CREATE TABLE t AS SELECT 'first' AS x")
    C.do("POST", "databases/shop/suspend", {})
    C.faults(put_error_rate=1)
    before = replica(C.sql("shop", "INSERT INTO t VALUES ('lost')")[2])
    r = row(C, "shop")
    assert "lost" in str(before), before
    (other,) = set(C.role("compute")) - {r["compute"]}
    began = now()
    if A.cases != ["control"]:
        C.cut(
            [
                p
                for n in C.role("log") + C.role("page") + C.role("catalog") + ["gateway-1"]
                for p in ([other, n], [n, other])
            ]
            + [["gateway-2", n] for n in C.role("catalog")]
            + [[n, "gateway-2"] for n in C.role("catalog")]
        )
        time.sleep(0.1)
    ended = [r["compute"], *r["log_nodes"], *C.role("page")]
    C.kill(*ended)
    C.wipe(*r["log_nodes"])
    C.faults(put_error_rate=0)
    C.start(*ended)
    wake = ThreadPoolExecutor().submit(until, lambda: not C.sql("shop", "SELECT * FROM t", timeout=1)[0], 40)
    while not wake.done():
        C.api("POST", "databases/shop/accept-loss", {})
        time.sleep(0.2)
    error, _, position = C.sql("shop", "INSERT INTO t VALUES ('new')")
    assert not error, error
    took = now() - began
    seen = replica(position)
    verdict(
        "['lost']" in str(seen),
        f"'new' was acknowledged at position {position}, {took:.1f} s after the cut. With that minimum the replica gives {seen}",
    )
