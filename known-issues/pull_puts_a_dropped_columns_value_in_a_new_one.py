"""A pull puts an unpushed value of a dropped column in the new column that has taken its place.

A pyturso copy has one unpushed row. A migration drops the table's last column, and adds another of the same type (`same`).
The server can't tell that from a new name, so it lets the copy pull. The copy replays its row by the places of its columns.

Now: the copy has the dropped column's value in the new one.
Right: the pull is refused, or the new column is NULL.
`control` adds a column of another type. It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["same", "control"], ["same"])
need_pyturso()


def case(C, name):
    copy = copy_of(C, name, "CREATE TABLE users (id TEXT PRIMARY KEY, fax TEXT)")
    copy.sql("INSERT INTO users VALUES ('u1', '555-0100')")
    C.must(name, "ALTER TABLE users DROP COLUMN fax")
    C.must(name, f"ALTER TABLE users ADD COLUMN motto {'TEXT' if name == 'same' else 'BLOB'}")
    pulled = copy.tries("pull")
    read = copy.tries("sql", "SELECT motto FROM users")
    copy.close()
    print(f"{name}: the pull gave {pulled}; the new column then gave {read}")
    if read == [["555-0100"]]:
        return read


judge(a, case, "the value is in another column", "the value is in no other column")
