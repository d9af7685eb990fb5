"""A full database can't delete rows from its full-text index, since it was full once before, when it was small.

A team is at its quota and deletes some rows. While its database sleeps, the quota is lifted. It grows sevenfold, and later gets a quota again.
Right: docs/api.md: "transactions that store no value may take a full database to twice its size". The DELETE commits.
`control` deletes nothing under the first quota."""

from lab.clusters import QUICK_STORE, Cluster, series
from lab.outcome import arguments, verdict

a = arguments(["earlier", "control"], ["earlier"])


def fill(n):
    return (
        series(n)
        + "INSERT INTO f SELECT hex(randomblob(8)) || ' ' || hex(randomblob(8)) || ' ' || hex(randomblob(8)) FROM n"
    )


with Cluster(a.binary, QUICK_STORE) as C:
    C.do("POST", "databases", {"name": "shop"}, token=C.do("POST", "teams", {"name": "acme"})["token"])

    def quota(size):
        return C.do("PUT", "teams/acme/quota", {"stored_bytes": size})

    def size():
        return 4096 * C.must("shop", "PRAGMA page_count")[0][0]

    C.must("shop", "CREATE VIRTUAL TABLE f USING fts5(a)", fill(3000))
    quota(size())
    if "earlier" in a.cases:
        C.must("shop", "DELETE FROM f WHERE rowid % 10 = 0")
    C.evict("shop")
    quota(None)
    C.must("shop", fill(20000), "VACUUM")
    quota(size())
    refusal = C.read("shop", "DELETE FROM f WHERE rowid % 10 = 1")
verdict(refusal, f"the DELETE gave {refusal or 'success'}")
