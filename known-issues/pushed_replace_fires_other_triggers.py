"""A push fires other triggers than SQLite does for a REPLACE that displaces a row by a UNIQUE column.

The copy pulls, writes and pushes. `unique`: its REPLACE displaces a row, which fires the deletion's trigger.
Right: the server has SQLite's balance, or the push is refused. `control` inserts another key.
"""

import sqlite3

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

SCHEMA = [
    "CREATE TABLE other (x)",
    "CREATE TABLE account (id TEXT PRIMARY KEY, balance)",
    "CREATE TABLE bills (id TEXT PRIMARY KEY, number UNIQUE, amount)",
    "INSERT INTO account VALUES ('mine', 100)",
    "INSERT INTO bills VALUES ('a', 1, 10)",
    "CREATE TRIGGER i AFTER INSERT ON bills BEGIN UPDATE account SET balance = balance - new.amount; END",
    "CREATE TRIGGER d AFTER DELETE ON bills BEGIN UPDATE account SET balance = balance + old.amount; END",
]
CASES = {
    "unique": ["REPLACE INTO bills VALUES ('b', 1, 50)"],
    "control": ["DELETE FROM bills", "INSERT INTO bills VALUES ('b', 1, 50)"],
}
BALANCE = "SELECT balance FROM account"
a = arguments(list(CASES), ["unique"])
need_pyturso()


def case(C, name):
    copy = copy_of(C, name, *SCHEMA)
    C.must(name, "INSERT INTO other VALUES (1)")
    copy.pull()
    copy.sql(*CASES[name])
    refused, [[stored]] = copy.tries("push"), C.must(name, BALANCE)
    copy.close()
    model = sqlite3.connect(":memory:")
    model.executescript(";".join(SCHEMA + CASES[name]))
    [[due]] = model.execute(BALANCE)
    print(f"{name}: push gave {refused}; the server has {stored}, and SQLite {due}")
    if not refused and stored != due:
        return f"the balance is {stored}, and not {due}"


judge(a, case, "a push left another balance than SQLite", "no push left a wrong balance")
