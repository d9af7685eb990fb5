"""A lone copy of @tursodatabase/sync loses a change to a row that its trigger inserted under a random key, in a later push.

A trigger puts each deleted task in the trash. The copy deletes a task, and pushes that by itself, as the README advises.
The client leaves the trash's insert out, and the server's trigger draws another key. The copy then notes a reason in the
trash (`edit`), or empties it (`delete`), and pushes again. In `child` it stores the row's key in another table, in one push.
Right: the push is refused, or the change is there after a pull. `control` pulls before the change.
"""

from lab.clients import database, need_node
from lab.outcome import arguments
from lab.sync import Copy, judge, url_of

SCHEMA = [
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, name)",
    "CREATE TABLE trash (id TEXT PRIMARY KEY DEFAULT (hex(randomblob(8))), name, reason)",
    "CREATE TABLE notes (id TEXT PRIMARY KEY, trash)",
    "INSERT INTO tasks VALUES ('b', 'secret')",
    "CREATE TRIGGER keep AFTER DELETE ON tasks BEGIN INSERT INTO trash (name) VALUES (old.name); END",
]
CHANGES = {"delete": "DELETE FROM trash", "child": "INSERT INTO notes SELECT 'n', id FROM trash"}
TRASH = "SELECT name, reason, notes.id FROM trash LEFT JOIN notes ON notes.trash = trash.id"
a = arguments(["edit", "delete", "child", "control"], ["edit", "delete", "child"], modules=".")
folder = need_node(a.modules, "@tursodatabase/sync@0.7.2")


def case(C, name):
    copy = Copy("js-turso", f"{C.root}/{name}.db", url_of(C, name), database(C, name, *SCHEMA), folder)
    copy.pull()
    copy.sql("DELETE FROM tasks WHERE id = 'b'")
    if name != "child":
        copy.push()
    if name == "control":
        copy.pull()
    copy.sql(CHANGES.get(name, "UPDATE trash SET reason = 'done'"))
    own, refused = copy.sql(TRASH), copy.tries("push")
    if not refused:
        copy.pull()
    pulled, stored = copy.sql(TRASH), C.must(name, TRASH)
    copy.close()
    print(f"{name}: push gave {refused}; the copy had {own}, and now {pulled}; the server has {stored}")
    return not refused and stored != own and f"the server has {stored}, and the copy had {own}"


judge(a, case, "a push succeeded without its change", "no change was dropped")
