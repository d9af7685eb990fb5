"""Four databases write 29 MB of random keys each, in turn, on a page server with a budget of 96 MB.

Now: its resident size reaches about 270 MB.
Right: it stays within one and a half times its budget. `control` has a budget of 384 MB."""

from pathlib import Path

from lab.clusters import Cluster, series
from lab.outcome import arguments, verdict

a = arguments(["small", "control"], ["small"])
budget = 96 if "small" in a.cases else 384
page = [f"--cache-mb={budget // 3}", f"--ingest-mb={budget // 3 * 2}", "--disk-cache-mb=0"]

with Cluster(a.binary, ["--page-servers", "1", *[f"--node-option=page={o}" for o in page]]) as C:
    for name in "abcd":
        C.do("POST", "databases", {"name": name})
        C.must(name, "CREATE TABLE t(k PRIMARY KEY) WITHOUT ROWID")
        for _ in range(32):
            C.must(name, series(1000) + "INSERT INTO t SELECT randomblob(900) FROM n")
    status = Path(f"/proc/{C.nodes['page-1']['pid']}/status").read_text()
    peak = int(status.split("VmHWM:")[1].split()[0]) >> 10
    verdict(peak > budget * 3 // 2, f"the page server took {peak} MB, with a budget of {budget}")
