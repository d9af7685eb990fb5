"""If two clients make the same change, the later one's pushes are refused for good, though no trigger keeps a total.

`tick`: both tick off one task, whose trigger sets done_at when it becomes done. `delete`: both delete one task, whose trigger stamps its list.
Right: the last push wins, and the copy's other write is stored. In `control` the other client ticks off another task.
"""

import time

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

TASKS = [
    "CREATE TABLE lists (id TEXT PRIMARY KEY, changed_at)",
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, list, done, done_at)",
    "INSERT INTO lists VALUES ('l', NULL)",
    "INSERT INTO tasks VALUES ('a', 'l', 0, NULL), ('b', 'l', 0, NULL)",
    "CREATE TRIGGER ticked AFTER UPDATE OF done ON tasks WHEN new.done AND NOT old.done BEGIN UPDATE tasks SET done_at = datetime('now') WHERE id = new.id; END",
    "CREATE TRIGGER gone AFTER DELETE ON tasks BEGIN UPDATE lists SET changed_at = datetime('now') WHERE id = old.list; END",
]


def both(sql, other="a"):
    return (
        TASKS,
        [sql % "a", "wait", "server: " + sql % other, "INSERT INTO other VALUES (1)"],
        "SELECT x FROM other",
        [[1]],
    )


TICK = "UPDATE tasks SET done = 1 WHERE id = '%s'"
CASES = {"tick": both(TICK), "delete": both("DELETE FROM tasks WHERE id = '%s'"), "control": both(TICK, "b")}
a = arguments(list(CASES), [name for name in CASES if not name.startswith("control")])
need_pyturso()


def case(C, name):
    schema, steps, query, right = CASES[name]
    copy = copy_of(C, name, "CREATE TABLE other (x)", *schema)
    for step in steps:
        if step == "pull":
            copy.pull()
        elif step == "wait":
            time.sleep(1.1)
        elif step.startswith("server: "):
            C.must(name, step[8:])
        else:
            copy.sql(step)
    refused = copy.tries("push") and copy.tries("push")
    stored = C.must(name, query)
    copy.close()
    print(f"{name}: push gave {refused}; the server has {stored}")
    if stored != right:
        return "refused twice" if refused else f"the server has {stored}"


judge(a, case, "a sound push was not stored", "each push was stored")
