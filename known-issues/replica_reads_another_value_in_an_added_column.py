"""An embedded replica reads other values than its database in rows that lack an added column.

`stored` imports a file from SQLite 3.55. Its table has a stored column, and got `fee TEXT DEFAULT 0.00` and
`weight DEFAULT 1.0` after its row. An import can't write those values into such a table, and libSQL reads the defaults
otherwise. A column that was added before 0.3.0 is in the same state.

Now: `fee, weight / 2` is '0.0' and 0.5 on the server, and '0.00' and 0 on the replica.
Right: the two agree.
`control` has no stored column, and in `added` the server adds the columns. It needs: pip install libsql==0.1.11
"""

from lab.outcome import arguments
from lab.sync import Copy, judge, need_libsql, url_of

a = arguments(["stored", "added", "control"], ["stored"])
need_libsql()
READ = "SELECT fee, weight / 2 FROM orders"


def case(C, name):
    statements = [
        f"CREATE TABLE orders (id INTEGER PRIMARY KEY{', twice AS (id * 2) STORED' * (name == 'stored')})",
        "INSERT INTO orders VALUES (1)",
        "ALTER TABLE orders ADD fee TEXT DEFAULT 0.00",
        "ALTER TABLE orders ADD weight DEFAULT 1.0",
    ]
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
