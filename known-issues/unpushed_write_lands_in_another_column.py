"""A write of a Turso sync copy is stored in another column, if the table's columns move before it is pushed.

A pyturso copy runs `UPDATE users SET phone = '555'`. Before it pushes, an unrelated column is dropped:
`server` on the server, after which the copy pulls; `local` in the copy itself. In `rebuild` the server rebuilds the table with its
columns in another order, as an ORM's migration can.

Now: pull() and push() succeed. The server's `email` is overwritten with '555', and `phone` keeps its old value.
Right: `phone` is '555' and `email` is as it was; or a call fails, and the server's row is as it was.
`control` pushes before the column is dropped. It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["server", "local", "rebuild", "control"], ["server", "local", "rebuild"])
need_pyturso()
DROP = "ALTER TABLE users DROP COLUMN fax"
REBUILD = [
    "BEGIN",
    "CREATE TABLE n (id INTEGER PRIMARY KEY, fax, email, phone)",
    "INSERT INTO n SELECT id, fax, email, phone FROM users",
    "DROP TABLE users",
    "ALTER TABLE n RENAME TO users",
    "COMMIT",
]


def case(C, name):
    copy = copy_of(
        C,
        name,
        "CREATE TABLE users (id INTEGER PRIMARY KEY, fax, phone, email)",
        "INSERT INTO users VALUES (1, NULL, '111', 'ann@example')",
    )
    copy.sql("UPDATE users SET phone = '555' WHERE id = 1")
    if name == "control":
        copy.push()
    if name == "local":
        copy.sql(DROP)
    else:
        C.must(name, *(REBUILD if name == "rebuild" else [DROP]))
    errors = [
        it for it in [name != "local" and copy.tries("pull"), copy.tries("push")] if isinstance(it, str)
    ]
    copy.close()
    stored = C.must(name, "SELECT phone, email FROM users")[0]
    print(f"{name}: errors: {errors}; the server has the phone and email {stored}")
    if stored != ["555", "ann@example"] and not (errors and stored == ["111", "ann@example"]):
        return f"phone and email are {stored}"


judge(a, case, "the write went to another column", "the write went to its own column, or was refused")
