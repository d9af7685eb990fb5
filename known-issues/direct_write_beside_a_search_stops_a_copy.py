"""A lone copy is refused for good after two plain writes by key, of different rows.

Its trigger searches for the rows that it updates. `soft`: deleting a list sets its tasks' `deleted_at`. The copy deletes a task of
one list in that way, and then another list. `rank`: a new task moves later ones down, and the copy then sets another's rank.
Right: the push is stored. `control` is `soft` with a push after each statement.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

TABLES = [
    "CREATE TABLE lists (id TEXT PRIMARY KEY, is_deleted)",
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, list, rank, deleted_at)",
    "INSERT INTO lists VALUES ('old', 0), ('kept', 0)",
    "INSERT INTO tasks VALUES ('a', 'old', 1, NULL), ('b', 'kept', 1, NULL)",
]
SOFT = (
    [
        "AFTER UPDATE OF is_deleted ON lists WHEN new.is_deleted"
        " BEGIN UPDATE tasks SET deleted_at = CURRENT_TIMESTAMP WHERE list = new.id"
    ],
    [
        "UPDATE tasks SET deleted_at = CURRENT_TIMESTAMP WHERE id = 'b'",
        "UPDATE lists SET is_deleted = 1 WHERE id = 'old'",
    ],
)
RANK = (
    [
        "AFTER INSERT ON tasks"
        " BEGIN UPDATE tasks SET rank = rank + 1 WHERE list = new.list AND rank >= new.rank AND id != new.id"
    ],
    ["INSERT INTO tasks VALUES ('c', 'old', 1, NULL)", "UPDATE tasks SET rank = 5 WHERE id = 'b'"],
)
CASES = {"soft": SOFT, "rank": RANK, "control": SOFT}
a = arguments(list(CASES), ["soft", "rank"])
need_pyturso()


def case(C, name):
    triggers, writes = CASES[name]
    copy = copy_of(C, name, *TABLES, *(f"CREATE TRIGGER t{n} {it}; END" for n, it in enumerate(triggers)))
    for write in writes:
        copy.sql(write)
        if name == "control":
            copy.push()
    refused = copy.tries("push") and copy.tries("push")
    copy.close()
    print(f"{name}: push gave {refused}")
    return refused and "refused twice"


judge(a, case, "a lone copy's sound push was not stored", "each push was stored")
