"""A request that ends a transaction which was open at a block may go on to run new ones.

  chained  the `COMMIT` and a new write are in one request
  control  they are in two
Right: the new write gets `BLOCKED`."""

from lab.clusters import QUICK_STORE, Cluster, call
from lab.outcome import arguments, broken, verdict

A = arguments(["chained", "control"], ["chained"])
with Cluster(A.binary, QUICK_STORE) as C:

    def send(baton, *statements):
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        body = {"baton": baton, "requests": requests}
        return call(C.gateways[0], C.token, "POST", "/db/shop/v3/pipeline", body)[2]

    C.do("POST", "teams", {"name": "red"})
    C.create("shop", "CREATE TABLE t (x)", team="red")
    baton = send(None, "BEGIN", "INSERT INTO t VALUES ('open')")["baton"]
    C.do("POST", "teams/red/block", {})
    if "chained" in A.cases:
        send(baton, "COMMIT", "INSERT INTO t VALUES ('new')")
    else:
        send(send(baton, "COMMIT")["baton"], "INSERT INTO t VALUES ('new')")
    C.do("DELETE", "teams/red/block")
    rows = C.must("shop", "SELECT x FROM t")
if ["open"] not in rows:
    broken("the open transaction didn't commit")
verdict(["new"] in rows, f"the table has {rows}")
