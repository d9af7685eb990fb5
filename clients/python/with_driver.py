from unittest import TestCase

from connect import token, url

# isort: split
# docs
import tidewell

db = tidewell.connect(url, token)
with db:
    db.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE)")
    db.executemany("INSERT INTO notes (body) VALUES (?)", [("rope",), ("sail",)])
rows = db.execute("SELECT id, body FROM notes").fetchall()
# end

assert rows == [(1, "rope"), (2, "sail")]
ADD = "INSERT INTO notes (body) VALUES (?)"
db.execute("PRAGMA recursive_triggers = ON")
for event in "suspend", "fail-over":
    input("pause\n")
    with db:
        db.executemany(ADD, [(event,), (event.upper(),)])

db.execute(ADD, ["before"])
input("pause\n")
for call in lambda: db.execute(ADD, ["after"]), db.commit:
    with TestCase().assertRaisesRegex(tidewell.OperationalError, "TRANSACTION_ABORTED"):
        call()
db.rollback()
assert db.execute("PRAGMA recursive_triggers").fetchone() == (1,)
