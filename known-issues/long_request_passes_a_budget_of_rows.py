"""A request's rows count only as it ends, so one pipeline of many transactions writes on past a budget of rows.

  rows     the budget is of `rows_written`
  control  it is of `bytes_written`
Right: nothing commits once the budget has been spent for 5 s."""

import threading
import time

from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, broken, verdict

A = arguments(["rows", "control"], ["rows"])
INSERT = """WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300000)
INSERT INTO t SELECT randomblob(100) FROM n WHERE i % 3000 = 0"""
budget = {"rows_written": 100} if "rows" in A.cases else {"bytes_written": 10_000}
with Cluster(A.binary, QUICK_STORE) as C:

    def position():
        return C.api("GET", "databases/shop")[2]["position"]

    C.create("shop", "CREATE TABLE t (x)", monthly=budget)
    request = threading.Thread(target=lambda: C.sql("shop", *[INSERT] * 5000, timeout=300), daemon=True)
    request.start()
    while position() < 3:
        if not request.is_alive():
            broken("the request ended within the budget")
        time.sleep(0.1)
    request.join(10)
    late = position()
    while request.is_alive() and position() == late:
        time.sleep(0.1)
    last = position()
verdict(last > late, f"the position was {late} when {budget} had been spent for 10 s, and then {last}")
