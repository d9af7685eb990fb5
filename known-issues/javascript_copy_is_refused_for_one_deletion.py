"""A lone copy of @tursodatabase/sync is refused for good, though it changes one row at a time, as the README advises.

The client loses the effects of a DELETE trigger in a deletion by key. The server fires the trigger only if no other change
of the push looks like an effect. `edit`: the copy edits a task, whose trigger notes the time, and deletes another, whose
trigger leaves a tombstone. `count`: it adds a task and deletes another, and triggers count them.
Right: the push is stored. `control` pushes after each statement.
"""

from lab.clients import database, need_node
from lab.outcome import arguments
from lab.sync import Copy, judge, url_of

SCHEMA = [
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, name, updated_at)",
    "CREATE TABLE tombstones (id TEXT PRIMARY KEY)",
    "CREATE TABLE counts (id TEXT PRIMARY KEY, n)",
    "INSERT INTO tasks VALUES ('a', 'old', NULL), ('b', 'old', NULL)",
    "INSERT INTO counts VALUES ('tasks', 2)",
]
EDIT = (
    [
        "AFTER UPDATE OF name ON tasks BEGIN UPDATE tasks SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id",
        "AFTER DELETE ON tasks BEGIN INSERT OR IGNORE INTO tombstones VALUES (old.id)",
    ],
    ["UPDATE tasks SET name = 'new' WHERE id = 'a'", "DELETE FROM tasks WHERE id = 'b'"],
    "SELECT name FROM tasks UNION ALL SELECT id FROM tombstones",
    [["new"], ["b"]],
)
RECOUNT = " ON tasks BEGIN UPDATE counts SET n = (SELECT count(*) FROM tasks)"
COUNT = (
    ["AFTER INSERT" + RECOUNT, "AFTER DELETE" + RECOUNT],
    ["INSERT INTO tasks VALUES ('c', 'new', NULL)", "DELETE FROM tasks WHERE id = 'b'"],
    "SELECT id FROM tasks UNION ALL SELECT n FROM counts",
    [["a"], ["c"], [2]],
)
CASES = {"edit": EDIT, "count": COUNT, "control": EDIT}
a = arguments(list(CASES), ["edit", "count"], modules=".")
folder = need_node(a.modules, "@tursodatabase/sync@0.7.2")


def case(C, name):
    triggers, writes, query, right = CASES[name]
    token = database(C, name, *SCHEMA, *(f"CREATE TRIGGER t{n} {it}; END" for n, it in enumerate(triggers)))
    copy = Copy("js-turso", f"{C.root}/{name}.db", url_of(C, name), token, folder)
    copy.pull()
    for write in writes:
        copy.sql(write)
        if name == "control":
            copy.push()
    refused = copy.tries("push") and copy.tries("push")
    stored = C.must(name, query)
    copy.close()
    print(f"{name}: push gave {refused}; the server has {stored}")
    if stored != right:
        return "refused twice" if refused else f"the server has {stored}"


judge(a, case, "a lone copy's sound push was not stored", "each push was stored")
