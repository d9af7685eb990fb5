"""Commits still give DAMAGED for some seconds after the `VACUUM` that gets past a lost object.

A table is dropped, and the store loses the pack that had its rows. The database is restored to before the drop,
the table is read, and the restore is undone. A `VACUUM` then succeeds, and a row is inserted.
`control` loses nothing.
Right: the insert commits, or is told to try again."""

from lab.clusters import Cluster
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.restores import NO_CACHES, Shop
from lab.storage import on, until

A = arguments(["lost", "control"], ["lost"])
s3 = Mock()
with Cluster(A.binary, on(s3, *NO_CACHES)) as C:
    shop = Shop(C, s3)
    early, last = shop.drop_the_table(lose_its_pack="lost" in A.cases)
    shop.restore(early)
    C.read("shop", "SELECT count(hex(pad)) FROM t")
    shop.restore(last)
    C.read("shop", "DELETE FROM keep WHERE x = 1")
    if not until(lambda: C.read("shop", "VACUUM") == [], 60):
        broken("no VACUUM succeeds")
    answer = C.read("shop", "INSERT INTO keep VALUES (3)") or "success"
verdict("DAMAGED" in answer, f"the insert gives {answer}")
