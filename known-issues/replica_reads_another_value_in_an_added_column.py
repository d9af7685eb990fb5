"""An embedded replica reads other values than its database in rows from before an `ADD COLUMN`.

The server runs `ADD fee TEXT DEFAULT 0.00` and `ADD weight DEFAULT 1.0`. An export stores those values, but a copy gets
the rows without them, and libSQL reads such a default otherwise.

Now: `fee, weight / 2` is '0.0' and 0.5 on the server, and '0.00' and 0 on the replica.
Right: the two agree.
`control` has the defaults '0.00' and 1.5. It needs: pip install libsql==0.1.11
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_libsql

a = arguments(["added", "control"], ["added"])
need_libsql()
READ = "SELECT fee, weight / 2 FROM orders"


def case(C, name):
    fee, weight = ("0.00", "1.0") if name == "added" else ("'0.00'", "1.5")
    copy = copy_of(
        C,
        name,
        "CREATE TABLE orders (id INTEGER PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
        f"ALTER TABLE orders ADD fee TEXT DEFAULT {fee}",
        f"ALTER TABLE orders ADD weight DEFAULT {weight}",
        client="py-libsql",
    )
    local, served = copy.sql(READ), C.must(name, READ)
    copy.close()
    if local != served:
        return f"it has {local}, and the server {served}"


judge(a, case, "a replica differs from its database", "the two agree")
