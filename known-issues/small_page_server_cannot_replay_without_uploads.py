"""A page server with a small budget keeps far less than its --ingest-mb, so a few MB that can't be uploaded make a database unreadable.

The page server has --cache-mb 16 and --ingest-mb 48. The store refuses uploads, 12 MB commit, and the computes restart.
  small    as said
  control  --cache-mb is 256, and --ingest-mb the same
Right: the rows can be read, as they could before 54c3e6fc, since they fit in --ingest-mb and in "a third of the budget"."""

from lab.clusters import QUICK_STORE, Cluster, series
from lab.core import CALM, TABLE
from lab.outcome import arguments, verdict

A = arguments(["small", "control"], ["small"], cache_mb=16, ingest_mb=48, written_mb=12)
memory = [f"--cache-mb={A.cache_mb if 'small' in A.cases else 256}", f"--ingest-mb={A.ingest_mb}"]
options = [*QUICK_STORE, *CALM, "--page-servers", "1", *[f"--node-option=page={it}" for it in memory]]
with Cluster(A.binary, options) as C:
    C.create("shop", TABLE)
    C.faults(put_error_rate=1)
    for _ in range(A.written_mb):
        C.must("shop", series(1000) + "INSERT INTO t SELECT i, randomblob(900) FROM n")
    C.kill(*C.role("compute"))
    C.start(*C.role("compute"))
    seen = C.read("shop", "SELECT count(*) FROM t")
verdict(seen != [[1000 * A.written_mb]], f"a read gives {seen}")
