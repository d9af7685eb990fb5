"""A migration that adds a trigger gets a copy refused for good, if the table already has one that notes the time.

The copy does as the manual says: it leaves the schema to the server, and pushes before each pull. It updates a row, and the
server gains a trigger, which in `audit` logs updates and in `touch` derives another column. There is no other writer.
Right: the push is stored, and the new trigger fires on the server. So it does in `control`, whose table had no trigger.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

TABLES = [
    "CREATE TABLE tasks (id TEXT PRIMARY KEY, name, slug, updated_at)",
    "CREATE TABLE audit (what)",
    "INSERT INTO tasks (id, name) VALUES ('a', 'Old')",
]
ON_UPDATE = "CREATE TRIGGER {} AFTER UPDATE OF name ON tasks BEGIN {}; END"
STAMP = ON_UPDATE.format("stamp", "UPDATE tasks SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id")
AUDIT = ON_UPDATE.format("later", "INSERT INTO audit VALUES (new.name)")
SLUG = ON_UPDATE.format("later", "UPDATE tasks SET slug = lower(new.name) WHERE id = new.id")
CASES = {"audit": ([STAMP], AUDIT), "touch": ([STAMP], SLUG), "control": ([], AUDIT)}
a = arguments(list(CASES), ["audit", "touch"])
need_pyturso()


def case(C, name):
    earlier, later = CASES[name]
    copy = copy_of(C, name, *TABLES, *earlier)
    C.must(name, later)
    copy.sql("UPDATE tasks SET name = 'New' WHERE id = 'a'")
    refused = copy.tries("push") and copy.tries("push")
    stored = C.must(name, "SELECT name, coalesce(slug, (SELECT lower(what) FROM audit)) FROM tasks")
    copy.close()
    print(f"{name}: push gave {refused}; the server has {stored}")
    if stored != [["New", "new"]]:
        return "refused twice" if refused else f"the server has {stored}"


judge(a, case, "a sound push was not stored", "each push was stored")
