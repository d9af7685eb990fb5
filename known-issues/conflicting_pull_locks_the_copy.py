"""A pull that conflicts with an unpushed write leaves the whole copy unreadable until it is opened again.

A pyturso copy has one unpushed row. Another client takes the same unique address (`unique`), or a migration drops a column of
that table (`migration`). The copy pulls, and can't replay its row on top.

Now: the pull fails, and from then on every query, of any table, fails with "database is locked", and every pull and push fails too.
Right: the pull may fail, but the copy can still be read.
`control` has another address. It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["unique", "migration", "control"], ["unique", "migration"])
need_pyturso()


def case(C, name):
    copy = copy_of(
        C, name, "CREATE TABLE users (id TEXT PRIMARY KEY, email UNIQUE, fax)", "CREATE TABLE other (n)"
    )
    copy.sql("INSERT INTO users VALUES ('u1', 'ann@example.com', NULL)")
    C.must(
        name,
        "ALTER TABLE users DROP COLUMN fax"
        if name == "migration"
        else f"INSERT INTO users VALUES ('u2', '{'ann' if name == 'unique' else 'bob'}@example.com', NULL)",
    )
    pulled = copy.tries("pull")
    copy.tries("pull")
    read = copy.tries("sql", "SELECT count(*) FROM other")
    copy.close()
    print(f"{name}: the pull gave {pulled}; a query of another table then gave {read}")
    if read != [[0]]:
        return read


judge(a, case, "the copy can no longer be read", "the copy can be read")
