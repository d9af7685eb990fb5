"""An embedded replica reads other values than its database, once a restore brings back rows that lack an added column.

The file is from SQLite 3.55. Its table got `fee TEXT DEFAULT 0.00` and `weight DEFAULT 1.0` after its row, which has a text
in an integer column. An import can't store those values without converting that, and libSQL reads the defaults otherwise.
So no replica can start until an `UPDATE` has stored them. `restored` then undoes that update under a running replica.

Now: `fee, weight / 2` is '0.0' and 0.5 on the server, and '0.00' and 0 on the replica.
Right: the two agree.
`control` has no restore. It needs: pip install libsql==0.1.11
"""

from lab.outcome import arguments
from lab.sync import Copy, judge, need_libsql, url_of

a = arguments(["restored", "control"], ["restored"])
need_libsql()
READ = "SELECT fee, weight / 2 FROM orders"


def case(C, name):
    statements = [
        "CREATE TABLE orders (code CLOB)",
        "INSERT INTO orders VALUES ('007')",
        "ALTER TABLE orders ADD fee TEXT DEFAULT 0.00",
        "ALTER TABLE orders ADD weight DEFAULT 1.0",
        "PRAGMA writable_schema = ON",
        "UPDATE sqlite_schema SET sql = replace(sql, 'CLOB', 'INTEGER')",
    ]
    file = C.file(";".join(statements))
    C.do("PUT", f"databases/{name}/file", file[:96] + (3_055_000).to_bytes(4, "big") + file[100:])
    C.must(name, "UPDATE orders SET weight = weight")
    token = C.do("POST", f"databases/{name}/tokens", {"access": "read_write"})["token"]
    copy = Copy("py-libsql", f"{C.root}/{name}.db", url_of(C, name), token)
    copy.pull()
    if name == "restored":
        C.do("POST", f"databases/{name}/restore", {"position": 0})
        copy.pull()
    local, served = copy.sql(READ), C.must(name, READ)
    copy.close()
    if local != served:
        return f"it has {local}, and the server {served}"


judge(a, case, "a replica differs from its database", "the two agree")
