"""A push that soft-deletes a parent is refused as if it had replaced that parent, if it also moves any child.

A trigger turns a list's deletion into an update, by RAISE(IGNORE). `moves`: the copy deletes one list, and then takes a
task out of another. Right: the push is stored. `control` moves no task.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

SCHEMA = [
    "CREATE TABLE lists (id TEXT PRIMARY KEY, is_gone)",
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE)",
    "INSERT INTO lists VALUES ('old', 0), ('kept', 0)",
    "INSERT INTO tasks VALUES ('a', 'old'), ('b', 'kept')",
    """CREATE TRIGGER t BEFORE DELETE ON lists BEGIN
        UPDATE lists SET is_gone = 1 WHERE id = old.id; SELECT RAISE(IGNORE); END""",
]
a = arguments(["moves", "control"], ["moves"])
need_pyturso()


def case(C, name):
    copy = copy_of(C, name, *SCHEMA)
    copy.sql("DELETE FROM lists WHERE id = 'old'")
    if name == "moves":
        copy.sql("UPDATE tasks SET list = NULL WHERE id = 'b'")
    refused, gone = copy.tries("push"), C.must(name, "SELECT id FROM lists WHERE is_gone")
    copy.close()
    print(f"{name}: push gave {refused}; the server has marked {gone}")
    if gone != [["old"]]:
        return "the list is not marked"


judge(a, case, "a sound push was not stored", "the push was stored")
