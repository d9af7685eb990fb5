"""A restore brings back a dropped table whose pack the store has lost, where it should be refused.

A table is dropped, and the store loses the pack that an import gave its rows. The database is restored to before the drop.
`control` loses nothing.
Right: the restore is refused, or the table can be read."""

from lab.clusters import Cluster
from lab.mock_store import Mock
from lab.outcome import arguments, verdict
from lab.restores import NO_CACHES, Shop
from lab.storage import on

A = arguments(["lost", "control"], ["lost"])
s3 = Mock()
with Cluster(A.binary, on(s3, *NO_CACHES)) as C:
    shop = Shop(C, s3)
    early, _ = shop.drop_the_table(lose_its_pack="lost" in A.cases)
    is_restored = shop.restore(early)
    rows = C.read("shop", "SELECT count(hex(pad)) FROM t")
verdict(
    is_restored and rows != [[1200]],
    f"the restore {'succeeds' if is_restored else 'is refused'}, and a read gives {rows}",
)
