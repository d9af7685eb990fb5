"""A copy with a team's token still pushes its old writes into a later database of its name, while the first is in the trash.

`imported`: the database is deleted, and made again from an earlier export, to be rid of a bad write. The next push brings that write back.
`renamed`: the first is renamed, as in a swap, and an empty one takes the name. `renamed-deleted` also deletes the first.
Right: the push is refused, and the new database is unchanged. In `control` the first is deleted, and the new one is empty.
"""

from lab.outcome import arguments
from lab.sync import Copy, judge, need_pyturso, url_of

a = arguments(
    ["imported", "renamed", "renamed-deleted", "control"], ["imported", "renamed", "renamed-deleted"]
)
need_pyturso()
TABLE = "CREATE TABLE notes (id TEXT PRIMARY KEY)"


def case(C, name):
    team = {"token": C.do("POST", "teams", {"name": name})["token"]}

    def create():
        C.do("POST", "databases", {"name": "shop"}, **team)
        C.must("shop", TABLE, **team)

    create()
    copy = Copy("py-turso", f"{C.root}/{name}.db", url_of(C, "shop"), team["token"])
    copy.pull()
    copy.sql("INSERT INTO notes VALUES ('good')")
    copy.push()
    backup = C.do("GET", "databases/shop/file", **team)
    copy.sql("DELETE FROM notes WHERE id = 'good'")
    copy.sql("INSERT INTO notes VALUES ('bad')")
    copy.push()
    if name.startswith("renamed"):
        C.do("POST", "databases/shop/rename", {"name": "old"}, **team)
    if name != "renamed":
        C.do("DELETE", "databases/" + ("old" if name == "renamed-deleted" else "shop"), **team)
    if name == "imported":
        C.do("PUT", "databases/shop/file", backup, **team)
    else:
        create()
    before = C.must("shop", "SELECT * FROM notes", **team)
    pushed = copy.tries("push")
    copy.close()
    after = C.must("shop", "SELECT * FROM notes", **team)
    print(f"{name}: push gave {pushed}; the new database went from {before} to {after}")
    if after != before:
        return f"{before} became {after}"


judge(a, case, "a copy pushed another database's writes", "no namesake was changed")
