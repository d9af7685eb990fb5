"""A database whose schema is over 64 MiB serves, but fails `tidewell check`.

  large    three views of 23 MB
  control  two
Right: the check passes, or else the statement that passes the limit is refused."""

import subprocess

from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, broken, verdict

A = arguments(["large", "control"], ["large"])
with Cluster(A.binary, QUICK_STORE) as C:
    C.create("shop", "CREATE TABLE t AS SELECT 1 AS x")
    for at in range(3 if "large" in A.cases else 2):
        C.sql("shop", f"CREATE VIEW v{at} AS SELECT /* {'x' * 23_000_000} */ x FROM t")
    C.evict("shop")
    C.must("shop", "SELECT x FROM v0")
    environment = {"TIDEWELL_DIR": C.dir, "TMPDIR": C.root}
    check = subprocess.run([A.binary, "check", "shop"], env=environment, capture_output=True, text=True)
said = (check.stdout + check.stderr).strip()
if check.returncode and "schema is over" not in said:
    broken(f"the check failed otherwise: {said}")
verdict(check.returncode, f"the check says {said}")
