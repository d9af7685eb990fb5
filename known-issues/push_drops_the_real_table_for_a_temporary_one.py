"""A temporary table of a Turso sync copy is pushed as a real one, so dropping it drops the server's table of that name.

A pyturso copy makes a scratch table `CREATE TEMP TABLE orders`, and the database has a table `orders` too.
`drop` runs `DROP TABLE temp.orders`. `write` runs `INSERT INTO temp.orders`. The copy's own `main.orders` is untouched. It then pushes.

Now: push() succeeds. The server's `orders` is gone with all its rows, or its row 1 is overwritten.
Right: the server's table is as it was, whether the push succeeds or is refused.
`control` gives the temporary table another name, and drops it. It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["drop", "write", "control"], ["drop", "write"])
need_pyturso()


def case(C, name):
    copy = copy_of(
        C,
        name,
        "CREATE TABLE orders (id INTEGER PRIMARY KEY, owner)",
        "INSERT INTO orders VALUES (1, 'ann'), (2, 'bob')",
    )
    scratch = "scratch" if name == "control" else "orders"
    copy.sql(f"CREATE TEMP TABLE {scratch} (id INTEGER PRIMARY KEY, owner)")
    copy.sql(
        f"INSERT INTO temp.{scratch} VALUES (1, 'draft')" if name == "write" else f"DROP TABLE temp.{scratch}"
    )
    local, pushed = copy.sql("SELECT * FROM main.orders"), copy.tries("push")
    copy.close()
    stored = C.read(name, "SELECT * FROM orders")
    print(f"{name}: the copy had {local}; push gave {pushed}; the server has {stored}")
    if stored != [[1, "ann"], [2, "bob"]]:
        return str(stored)


judge(a, case, "a temporary table changed the server's", "the server's table is as it was")
