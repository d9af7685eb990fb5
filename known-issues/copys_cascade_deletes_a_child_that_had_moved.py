"""A copy's deletion of a parent also deletes a child that another client has moved to another parent.

Another client moves a task to another list. A copy then deletes the first list, and pushes. `keys`: the copy has foreign
keys on, and the key cascades.
Right: the moved task stays, or the push is refused. `control` leaves the cascade to the server.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

SCHEMA = [
    "CREATE TABLE lists (id TEXT PRIMARY KEY)",
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE)",
    "INSERT INTO lists VALUES ('old'), ('kept')",
    "INSERT INTO tasks VALUES ('a', 'old'), ('b', 'old')",
]
a = arguments(["keys", "control"], ["keys"])
need_pyturso()


def case(C, name):
    copy = copy_of(C, name, *SCHEMA)
    if name == "keys":
        copy.sql("PRAGMA foreign_keys = ON")
    C.must(name, "UPDATE tasks SET list = 'kept' WHERE id = 'b'")
    copy.sql("DELETE FROM lists WHERE id = 'old'")
    refused, stored = copy.tries("push"), C.must(name, "SELECT * FROM tasks")
    copy.close()
    print(f"{name}: push gave {refused}; the server has the tasks {stored}")
    if ["b", "kept"] not in stored:
        return "the moved task is gone"


judge(a, case, "a push deleted another list's task", "the moved task stayed")
