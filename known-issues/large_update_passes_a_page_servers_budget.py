"""One large UPDATE takes a page server 10 to 20% past a budget of 200 MiB.

A database of 300 MB is scanned, a row in each of its leaves is changed in one transaction, and the database is suspended.
  large    as said
  control  the UPDATE changes one row
docs/storage.md: "--cache-mb plus --ingest-mb bounds the resident size of a page server's whole process", once that has room for its own
100 MB and the heads. Right: the peak is within 200 MiB."""

from lab.clusters import QUICK_STORE, Cluster, series
from lab.outcome import arguments, verdict
from lab.storage import SMALL

A = arguments(["large", "control"], ["large"])
BUDGET = ["--page-servers", "1", "--node-option=page=--cache-mb=100", "--node-option=page=--ingest-mb=100"]
with Cluster(A.binary, QUICK_STORE + SMALL + BUDGET) as C:
    rows = series(300_000) + "INSERT INTO t SELECT randomblob(900) FROM n"
    C.do("PUT", "databases/shop/file", C.file("CREATE TABLE t (pad);" + rows))
    C.must("shop", "SELECT count(pad) FROM t")
    which = "rowid % 4 = 0" if "large" in A.cases else "rowid = 4"
    C.must("shop", f"UPDATE t SET pad = randomblob(900) WHERE {which}")
    C.evict("shop")
    with open(f"/proc/{C.nodes['page-1']['pid']}/status") as status:
        peak = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10
verdict(peak > 200, f"the page server peaked at {peak} MiB, with a budget of 200")
