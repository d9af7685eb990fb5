"""The rows that `CREATE TABLE ... AS SELECT` makes in a Turso sync copy are never pushed, and the next pull erases them.

A pyturso copy archives its orders in one transaction: `CREATE TABLE archive AS SELECT * FROM orders; DELETE FROM orders`.
`objects` instead creates a trigger and a view, and sets `user_version`.

Now: push() succeeds. It sends the empty table and the deletes, so the orders are in neither table, on the server and after a pull
in the copy. In `objects` all three changes vanish in the same way.
Right: the server has what the copy had, or the push fails and changes nothing.
`control` fills the archive with `INSERT ... SELECT`. It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["archive", "objects", "control"], ["archive", "objects"])
need_pyturso()
WORK = {
    "archive": ["CREATE TABLE archive AS SELECT * FROM orders", "DELETE FROM orders"],
    "control": [
        "CREATE TABLE archive (id, owner)",
        "INSERT INTO archive SELECT * FROM orders",
        "DELETE FROM orders",
    ],
    "objects": [
        "CREATE VIEW v AS SELECT 1",
        "CREATE TRIGGER g BEFORE DELETE ON orders BEGIN SELECT RAISE(ABORT, 'no'); END",
        "PRAGMA user_version = 3",
    ],
}


def case(C, name):
    copy = copy_of(
        C,
        name,
        "CREATE TABLE orders (id INTEGER PRIMARY KEY, owner)",
        "INSERT INTO orders VALUES (1, 'ann'), (2, 'bob')",
    )
    asked = (
        ["SELECT name FROM sqlite_schema WHERE type IN ('view', 'trigger') ORDER BY 1", "PRAGMA user_version"]
        if name == "objects"
        else ["SELECT * FROM orders", "SELECT * FROM archive"]
    )
    before = [C.read(name, sql) for sql in asked]
    copy.sql("BEGIN", *WORK[name])
    local, pushed = [copy.sql(sql) for sql in asked], copy.tries("push")
    copy.close()
    stored = [C.read(name, sql) for sql in asked]
    print(f"{name}: the copy had {local}; push gave {pushed}; the server has {stored}")
    if stored != (before if pushed else local):
        return f"the server has {stored} for {local}"


judge(
    a,
    case,
    "a push that succeeded left changes out",
    "the server has what the copy had, or the push was refused",
)
