"""What the checks of restores beside damage share: a database `shop` with a large table `t` and a small one, `keep`."""

from lab.clusters import series
from lab.outcome import broken
from lab.storage import objects

NO_CACHES = ["--node-option=page=--warm-mb=0", "--node-option=page=--disk-cache-mb=0"]


class Shop:
    def __init__(self, C, s3):
        self.C, self.s3 = C, s3
        tables = "CREATE TABLE keep (x); CREATE TABLE t (id INTEGER PRIMARY KEY, pad);"
        file = C.file(tables + series(1200) + "INSERT INTO t SELECT i, randomblob(1500) FROM n")
        self.id = C.do("PUT", "databases/shop/file", file)["id"]

    def commit(self, *sql):
        """Suspends the database afterwards, and gives its position."""
        self.C.must("shop", *sql)
        self.C.evict("shop")
        return self.C.do("GET", "databases/shop")["position"]

    def part_of_a_row(self):
        return bytes.fromhex(self.C.must("shop", "SELECT hex(pad) FROM t WHERE id = 600")[0][0])[50:70]

    def keys_with(self, part):
        keys = [key for key in objects(self.s3, self.id) if part in self.s3.objects[key][0]]
        return keys or broken("the row is in no object")

    def restore(self, position):
        """Empties every cache first. Gives whether it succeeded, or was refused for damage."""
        nodes = self.C.role("page") + self.C.role("compute")
        self.C.evict("shop")
        self.C.kill(*nodes)
        self.C.start(*nodes)
        self.C.wait_healthy()
        status, _, answer = self.C.api("POST", "databases/shop/restore", {"position": position})
        if status != 200 and answer["code"] != "DAMAGED":
            broken(f"a restore gives {status} {answer}")
        return status == 200

    def drop_the_table(self, lose_its_pack):
        """Gives a position before the drop, and the last."""
        part = self.part_of_a_row()
        early = self.commit("INSERT INTO keep VALUES (1)")
        last = self.commit("DROP TABLE t", "INSERT INTO keep VALUES (2)")
        for key in self.keys_with(part) if lose_its_pack else []:
            del self.s3.objects[key]
        return early, last
