"""A push succeeds, and silently drops an UPDATE or DELETE of a child whose primary key holds its parent's key.

One pyturso copy, with its default of foreign keys off. Nobody else writes. `members` has PRIMARY KEY (user, team), and `user` has
ON UPDATE CASCADE. The copy renames a user, then changes one of the memberships, and pushes.

- `update`: it lowers the role.  - `delete`: it deletes the membership.
- `by-hand`: it moves the membership to the new name itself and lowers the role, so the copy has no orphan.

Right: the server has the change, or the push is refused. `control` changes the membership before the rename.
It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

RENAME, LOWER = "UPDATE users SET name = 'anna' WHERE id = 1", "UPDATE members SET role = 'guest'"
CHANGES = {
    "update": [RENAME, LOWER],
    "delete": [RENAME, "DELETE FROM members"],
    "by-hand": [RENAME, LOWER + ", user = 'anna'"],
    "control": [LOWER, RENAME],
}
a = arguments(list(CHANGES), list(CHANGES)[:-1])
need_pyturso()


def case(C, name):
    child = [
        "CREATE TABLE members (user TEXT REFERENCES users (name) ON UPDATE CASCADE, team TEXT, role, PRIMARY KEY (user, team))",
        "INSERT INTO members VALUES ('ann', 'ops', 'admin')",
    ]
    copy = copy_of(
        C,
        name,
        "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
        "INSERT INTO users VALUES (1, 'ann')",
        *child,
    )
    for sql in CHANGES[name]:
        copy.sql(sql)
    pushed = copy.tries("push")
    copy.close()
    users, members = C.must(name, "SELECT * FROM users"), C.must(name, "SELECT * FROM members")
    print(f"{name}: the push gave {pushed}; the server has {users} and {members}")
    if users != [[1, "ann"]] and any(row[-1] == "admin" for row in members):
        return "the member is still an admin"


judge(a, case, "a confirmed write is lost", "every write is there")
