import os

url, token = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]
# docs
import libsql

db = libsql.connect(url, auth_token=token)
db.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE, data BLOB)")
db.commit()
# end


def fails(action, words):
    try:
        action()
    except ValueError as error:
        assert words in str(error), error
    else:
        raise AssertionError(f"expected: {words}")


def insert(body):
    db.execute("INSERT INTO notes (body, data) VALUES (?, ?)", (body, b"\x00\xff"))


for round in (1, 2, 3):
    insert(f"first {round} ✓")
    insert(f"second {round}")
    fails(lambda: insert(f"second {round}"), "UNIQUE constraint failed")
    db.commit()
    insert("lost")
    db.rollback()
    # A read leaves the client holding a baton, which must still work after the pause.
    assert db.execute("SELECT count(*), max(data) FROM notes").fetchall() == [(2 * round, b"\x00\xff")]
    if round < 3:
        input("pause\n")

insert("before")
input("pause\n")
fails(lambda: insert("after"), "rolled this transaction back")
fails(db.commit, "rolled this transaction back")
db.rollback()
assert db.execute("SELECT count(*) FROM notes").fetchall() == [(6,)]
