"""After a restore, a copy with a team's token pushes its old writes into a later import of its database.

The database is restored to before the copy's first push, and exported. The copy pushes a bad write. To be rid of that, the
database is deleted and made again from the export. The copy's next push brings the write back.
Right: that push is refused, and the import is unchanged. `control` leaves the restore out.
"""

from lab.outcome import arguments
from lab.sync import Copy, judge, need_pyturso, url_of

a = arguments(["restored", "control"], ["restored"])
need_pyturso()


def case(C, name):
    team = {"token": C.do("POST", "teams", {"name": name})["token"]}
    C.do("POST", "databases", {"name": "shop"}, **team)
    position = C.sql("shop", "CREATE TABLE notes (id TEXT PRIMARY KEY)", **team)[2]
    copy = Copy("py-turso", f"{C.root}/{name}.db", url_of(C, "shop"), team["token"])
    copy.pull()
    copy.sql("INSERT INTO notes VALUES ('first')")
    copy.push()
    if name == "restored":
        C.do("POST", "databases/shop/restore", {"position": position}, **team)
    backup = C.do("GET", "databases/shop/file", **team)
    copy.sql("INSERT INTO notes VALUES ('bad')")
    copy.push()
    C.do("DELETE", "databases/shop", **team)
    C.do("PUT", "databases/shop/file", backup, **team)
    before = C.must("shop", "SELECT * FROM notes", **team)
    pushed = copy.tries("push")
    copy.close()
    after = C.must("shop", "SELECT * FROM notes", **team)
    print(f"{name}: push gave {pushed}; the import went from {before} to {after}")
    if after != before:
        return f"{before} became {after}"


judge(a, case, "a copy pushed another database's writes", "the import was unchanged")
