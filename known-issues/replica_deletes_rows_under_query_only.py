"""An embedded replica keeps `query_only` and temporary tables to itself, and sends the writes that they should stop to the server.

`query-only`: a Python libsql replica runs `PRAGMA query_only = ON`, which succeeds, and then `DELETE FROM orders`.
`temporary`: it runs `CREATE TEMP TABLE orders`, and then `DELETE FROM orders`, which in SQLite means the temporary one.
docs/sync.md says that such a write fails.

Now: both delete the server's orders, with no error.
Right: some statement fails, or only the temporary table is emptied. The server's rows stay.
`control` sends the PRAGMA and the DELETE through the same client with no local file, where it refuses the PRAGMA.
It needs: pip install libsql==0.1.11
"""

from lab.clients import Program, database
from lab.outcome import arguments, short
from lab.sync import judge, need_libsql, url_of

a = arguments(["query-only", "temporary", "control"], ["query-only", "temporary"])
need_libsql()
APP = """
import libsql
if A["file"]: db = libsql.connect(A["file"], sync_url=A["url"], auth_token=A["token"]); db.sync()
else: db = libsql.connect(A["url"], auth_token=A["token"])
try: db.execute(A["first"]); db.execute("DELETE FROM orders"); db.commit()
except ValueError as error: done(str(error))
done("no error")
"""


def case(C, name):
    token = database(
        C, name, "CREATE TABLE orders (id INTEGER PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)"
    )
    first = "CREATE TEMP TABLE orders (id)" if name == "temporary" else "PRAGMA query_only = ON"
    told = Program.python(
        APP, file=name != "control" and f"{C.root}/{name}.db", url=url_of(C, name), token=token, first=first
    )
    stored = C.must(name, "SELECT id FROM orders")
    print(f"{name}: {short(told, 120)}; the server has {stored}")
    if stored != [[1], [2]]:
        return f"{len(stored)} of 2 rows are left"


judge(a, case, "the server's rows were deleted", "the server's rows stay")
