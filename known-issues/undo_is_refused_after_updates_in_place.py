"""The undo of a restore is refused for damaged rows, if the database had not grown since the restore's target.

Every row of a table is updated in place, and another table gets a row. The store flips a bit of one updated row.
The database is restored to before the update, and suspended. Then it is restored to the position just before that restore.
`control` flips nothing.
Right: the second restore succeeds, and the other table has its row again."""

from lab.clusters import Cluster
from lab.mock_store import Mock
from lab.outcome import arguments, broken, verdict
from lab.restores import NO_CACHES, Shop
from lab.storage import on

A = arguments(["garbled", "control"], ["garbled"])
s3 = Mock()
with Cluster(A.binary, on(s3, *NO_CACHES)) as C:
    shop = Shop(C, s3)
    early = shop.commit("INSERT INTO keep VALUES (1)")
    shop.commit("UPDATE t SET pad = randomblob(1500)")
    part = shop.part_of_a_row()
    last = shop.commit("INSERT INTO keep VALUES (2)")
    for key in shop.keys_with(part) if "garbled" in A.cases else []:
        data, *rest = s3.objects[key]
        s3.objects[key] = (data.replace(part, bytes([part[0] ^ 1]) + part[1:]), *rest)
    if not shop.restore(early):
        broken("the first restore is refused")
    is_undone = shop.restore(last)
    rows = C.read("shop", "SELECT x FROM keep")
verdict(
    rows != [[1], [2]],
    f"the undo {'succeeds' if is_undone else 'is refused'}, and the other table has {rows}",
)
