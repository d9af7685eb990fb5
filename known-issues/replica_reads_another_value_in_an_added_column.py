"""An embedded replica reads other values than its database in rows that lack an added column.

`retyped` imports a file from SQLite 3.55. Its table got `fee TEXT DEFAULT 0.00` and `weight DEFAULT 1.0` after its row, which
has a text in an integer column. An import can't store those values without converting that, and libSQL reads the defaults
otherwise. A column that was added before 0.3.0 is in the same state.

Now: `fee, weight / 2` is '0.0' and 0.5 on the server, and '0.00' and 0 on the replica.
Right: the two agree.
`control` has no such text, and in `added` the server adds the columns. It needs: pip install libsql==0.1.11
"""

from lab.outcome import arguments
from lab.sync import Copy, judge, need_libsql, url_of

a = arguments(["retyped", "added", "control"], ["retyped"])
need_libsql()
READ = "SELECT fee, weight / 2 FROM orders"


def case(C, name):
    statements = [
        "CREATE TABLE orders (code CLOB)",
        "INSERT INTO orders VALUES ('007')",
        "ALTER TABLE orders ADD fee TEXT DEFAULT 0.00",
        "ALTER TABLE orders ADD weight DEFAULT 1.0",
    ]
    if name == "retyped":
        respell = "UPDATE sqlite_schema SET sql = replace(sql, 'CLOB', 'INTEGER')"
        statements += ["PRAGMA writable_schema = ON", respell]
    if name == "added":
        C.create(name, *statements)
    else:
        file = C.file(";".join(statements))
        C.do("PUT", f"databases/{name}/file", file[:96] + (3_055_000).to_bytes(4, "big") + file[100:])
    token = C.do("POST", f"databases/{name}/tokens", {"access": "read_write"})["token"]
    copy = Copy("py-libsql", f"{C.root}/{name}.db", url_of(C, name), token)
    copy.pull()
    local, served = copy.sql(READ), C.must(name, READ)
    copy.close()
    if local != served:
        return f"it has {local}, and the server {served}"


judge(a, case, "a replica differs from its database", "the two agree")
