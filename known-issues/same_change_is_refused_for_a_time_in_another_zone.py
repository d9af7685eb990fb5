"""The same change on two devices stops the later one for good, though its trigger only sets the time in another zone.

Two copies tick one task, whose trigger sets `datetime('now', '+9 hours')`. The later one also writes a note.
Right: both pushes are stored. `control` has CURRENT_TIMESTAMP. It needs: pip install pyturso==0.8.4
"""

import time

from lab.outcome import arguments
from lab.sync import Copy, copy_of, judge, need_pyturso, url_of

TABLES = [
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, done, done_at)",
    "CREATE TABLE notes (id TEXT PRIMARY KEY)",
    "INSERT INTO tasks VALUES ('a', 0, NULL)",
]
STAMP = """CREATE TRIGGER stamp AFTER UPDATE OF done ON tasks WHEN new.done AND NOT old.done
    BEGIN UPDATE tasks SET done_at = {} WHERE id = new.id; END"""
CASES = {
    "offset": [STAMP.format("datetime('now', '+9 hours')")],
    "control": [STAMP.format("CURRENT_TIMESTAMP")],
}
a = arguments(list(CASES), ["offset"])
need_pyturso()


def case(C, name):
    first = copy_of(C, name, *TABLES, *CASES[name])
    token = C.do("POST", f"databases/{name}/tokens", {"access": "read_write"})["token"]
    second = Copy("py-turso", f"{C.root}/{name}-2.db", url_of(C, name), token)
    second.pull()
    first.sql("UPDATE tasks SET done = 1 WHERE id = 'a'")
    first.push()
    time.sleep(1.1)
    second.sql("UPDATE tasks SET done = 1 WHERE id = 'a'", "INSERT INTO notes VALUES ('n')")
    refused = second.tries("push") and second.tries("push")
    stored = C.must(name, "SELECT id FROM notes")
    first.close()
    second.close()
    print(f"{name}: the later push gave {refused}; the server has the notes {stored}")
    if not stored:
        return "refused twice"


judge(a, case, "a sound push was not stored", "each push was stored")
