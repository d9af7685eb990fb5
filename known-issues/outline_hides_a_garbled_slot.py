"""A commit is accepted on a block whose slots the store has garbled, and can't be read without the foothold.

A database is imported and aged. One bit of a block's first slot is flipped in the store, and a row in another leaf is updated.
The database is then evicted, and that row is read.
  aged     as said
  control  it is evicted instead of aged, so the block is read whole
Right: the commit is refused, or its row can be read."""

import os
from pathlib import Path

from lab.clusters import QUICK_STORE, Cluster, series
from lab.outcome import arguments, broken, verdict

A = arguments(["aged", "control"], ["aged"])
MARK = os.urandom(64)
ROWS = series(12_000) + f"INSERT INTO t SELECT 0, iif(i = 6020, x'{MARK.hex()}', randomblob(900)) FROM n"
with Cluster(A.binary, [*QUICK_STORE, "--node-option=page=--disk-cache-mb=64"]) as C:
    C.do("PUT", "databases/shop/file", C.file("CREATE TABLE t (n, pad);" + ROWS))
    C.do("POST", "databases/shop/suspend", {"evict": "aged" if "aged" in A.cases else True})
    files = [path for path in Path(C.nodes["store-1"]["data_dir"]).rglob("*") if path.is_file()]
    holders = [path for path in files if MARK[16:48] in path.read_bytes()]
    if not holders:
        broken("the store's files don't show the row")
    for path in holders:
        with path.open("r+b") as file:
            pack = path.read_bytes()
            # The highest byte of the first slot's page number.
            at = pack.rindex(b"TWb2", 0, pack.index(MARK[16:48])) + 11
            file.seek(at)
            file.write(bytes([pack[at] ^ 1]))
    written = C.read("shop", "UPDATE t SET n = 1 WHERE rowid = 6000")
    C.evict("shop")
    row = C.read("shop", "SELECT n FROM t WHERE rowid = 6000")
verdict(
    written == [] and row != [[1]], f"the update gave {written or 'no error'}, and its row then gave {row}"
)
