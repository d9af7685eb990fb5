"""A lone copy is refused for good if a trigger's result depends on when or where it runs, and then stays the same.

The copy's row says what was true as it was written. `deadline`: a task is marked open or late by the clock, and is pushed
after its deadline. `streak`: a visit within a period of the last one adds to a streak. `zone`: the trigger takes the local
date of a given time, and the device is in another time zone than the server. Every later write of the copy is refused too.
Right: the push is stored, and the column keeps the copy's value. `control` has a deadline that is still ahead.
"""

import os
import time

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

TABLES = ["CREATE TABLE tasks (id TEXT PRIMARY KEY, at, state)", "CREATE TABLE notes (id TEXT PRIMARY KEY)"]
TRIGGER = "CREATE TRIGGER fill AFTER INSERT ON tasks BEGIN UPDATE tasks SET state = {} WHERE id = new.id; END"
LATE = "CASE WHEN new.at < datetime('now') THEN 'late' ELSE 'open' END"
CASES = {
    "deadline": (LATE, "datetime('now', '+2 seconds')"),
    "streak": ("CASE WHEN unixepoch() - new.at <= 2 THEN 'kept' ELSE 'broken' END", "unixepoch()"),
    "zone": ("datetime(new.at, 'localtime')", "'2027-01-01 20:00:00'"),
    "control": (LATE, "datetime('now', '+1 day')"),
}
a = arguments(list(CASES), ["deadline", "streak", "zone"])
need_pyturso()


def case(C, name):
    state, at = CASES[name]
    os.environ["TZ"] = "XYZ-9:17" if name == "zone" else "UTC"
    copy = copy_of(C, name, *TABLES, TRIGGER.format(state))
    copy.sql(f"INSERT INTO tasks (id, at) VALUES ('a', {at})")
    time.sleep(4)
    copy.tries("push")
    copy.sql("INSERT INTO notes VALUES ('later')")
    refused = copy.tries("push")
    stored = C.must(name, "SELECT state FROM tasks UNION ALL SELECT id FROM notes")
    copy.close()
    print(f"{name}: the second push gave {refused}; the server has {stored}")
    if len(stored) != 2:
        return "refused twice"


judge(a, case, "a lone copy's sound pushes were not stored", "each push was stored")
