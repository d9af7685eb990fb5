"""On a compute of 1 GiB, a crowd of one database's readers fails with SQLITE_NOMEM, though each fits alone.

  small    a hundred readers each group 8 MB, on a compute of 1 GiB
  control  on one of 4 GiB
Right: they take turns, or get OVERLOADED."""

from concurrent.futures import ThreadPoolExecutor

from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, verdict

READERS = 100
QUERY = "SELECT max(length(b)) FROM (SELECT b FROM t GROUP BY b)"
A = arguments(["small", "control"], ["small"])
COMPUTE = ["--threads=3", f"--memory-mb={1024 if 'small' in A.cases else 4096}"]
with Cluster(A.binary, QUICK_STORE + [f"--node-option=compute={option}" for option in COMPUTE]) as C:
    C.create("shop", "CREATE TABLE t AS SELECT randomblob(400) AS b FROM generate_series(1, 20000)")
    C.must("shop", QUERY)
    with ThreadPoolExecutor(READERS) as pool:
        answers = list(pool.map(lambda _: C.sql("shop", QUERY), range(READERS)))
failed = sum("SQLITE_NOMEM" in str(answer) for answer in answers)
verdict(failed, f"{failed} of {READERS} readers got SQLITE_NOMEM")
