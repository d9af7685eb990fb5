"""The only writer of a database, with ordinary triggers, has every push refused, and is told to delete its files.

`real`: an audit trigger logs json_object() of a computed price, whose last digits the two engines write differently.
`upsert`: an upsert saves a row with an unchanged name, beside AFTER UPDATE OF name.
`period`: a trigger counts sales by period, and the push comes in a later one. That is a second here, and a day with date('now').
Right: the push is stored. `control-real` has a short price, `control-upsert` changes the name, and `control` has a fixed period.
"""

import time

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

GOODS = [
    "CREATE TABLE goods (id TEXT PRIMARY KEY, name, price REAL)",
    "INSERT INTO goods VALUES ('a', 'tea', 19.99)",
    "CREATE TABLE log (id TEXT PRIMARY KEY DEFAULT (hex(randomblob(8))), what)",
    "CREATE TABLE periods (period TEXT PRIMARY KEY, n)",
]
AUDIT = GOODS + [
    "CREATE TRIGGER audit AFTER UPDATE ON goods BEGIN INSERT INTO log (what) VALUES (json_object('price', new.price)); END"
]
NAMES = GOODS + [
    "CREATE TRIGGER audit AFTER UPDATE OF name ON goods BEGIN INSERT INTO log (what) VALUES (new.name); END"
]


def counted(period):
    return GOODS + [
        f"""CREATE TRIGGER counts AFTER UPDATE ON goods BEGIN
    INSERT OR IGNORE INTO periods VALUES ({period}, 0); UPDATE periods SET n = n + 1 WHERE period = {period}; END"""
    ]


SAVE = "INSERT INTO goods VALUES ('a', '%s', 5) ON CONFLICT (id) DO UPDATE SET name = excluded.name, price = excluded.price"
SALES = ["UPDATE goods SET price = price - 1"] * 3 + ["wait"]
RIGHT = "SELECT price < 19 FROM goods", [[1]]
CASES = {
    "real": (AUDIT, ["UPDATE goods SET price = price / 3"], *RIGHT),
    "control-real": (AUDIT, ["UPDATE goods SET price = 2.5"], *RIGHT),
    "upsert": (NAMES, [SAVE % "tea"], *RIGHT),
    "control-upsert": (NAMES, [SAVE % "mate"], *RIGHT),
    "period": (counted("datetime('now')"), SALES, *RIGHT),
    "control": (counted("'today'"), SALES, *RIGHT),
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
