"""An upsert of a parent, which the manual recommends, gets every later push refused if a pull comes first.

The pull replays the upsert as a deletion and an insert. `parent`: the parent has a child with ON DELETE CASCADE. `own`: the copy made both.
Right: the push is stored, and the child stays. `control` doesn't pull.
"""

import time

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

TABLES = [
    "CREATE TABLE lists (id TEXT PRIMARY KEY, title)",
    "CREATE TABLE items (id TEXT PRIMARY KEY, list TEXT REFERENCES lists ON DELETE CASCADE)",
]
ROWS = ["INSERT INTO lists VALUES ('a', 'old')", "INSERT INTO items VALUES ('i', 'a')"]
SAVE = [
    "INSERT INTO lists VALUES ('a', 'new') ON CONFLICT (id) DO UPDATE SET title = excluded.title",
    "server: INSERT INTO other VALUES (1)",
]
RIGHT = "SELECT title, items.id FROM lists JOIN items ON list = lists.id", [["new", "i"]]
CASES = {
    "parent": (TABLES + ROWS, SAVE + ["pull"], *RIGHT),
    "own": (TABLES, ROWS + SAVE + ["pull"], *RIGHT),
    "control": (TABLES + ROWS, SAVE, *RIGHT),
}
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
