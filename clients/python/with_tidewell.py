from contextlib import suppress
from unittest import TestCase

from connect import token, url

# isort: split
# docs
import tidewell

with tidewell.transaction(url, token) as tx:
    tx.execute("UPDATE accounts SET n = n - ? WHERE id = 1", (10,))
    tx.execute("UPDATE accounts SET n = n + ? WHERE id = 2", (10,))
# end

debit = "UPDATE accounts SET n = n - 10 WHERE id = 1"
check = TestCase()
with check.assertRaises(tidewell.TransactionError):
    tx.execute(debit)

# An error of SQL's may be caught.
with tidewell.transaction(url, token, "IMMEDIATE") as tx:
    with check.assertRaisesRegex(ValueError, "CHECK"):
        tx.execute("UPDATE accounts SET n = 1")
    with check.assertRaisesRegex(ValueError, "no such table"):
        tx.execute("SELECT * FROM missing")
    with check.assertRaisesRegex(ValueError, "CHECK"):
        tx.execute("UPDATE accounts SET n = 1 RETURNING n")
    with check.assertRaisesRegex(ValueError, "overflow"):
        tx.execute("SELECT abs(-9223372036854775807 - 1)")
    tx.executemany("INSERT INTO hits VALUES (?)", [(1,), (2,)])
    assert tx.execute("SELECT count(*) FROM hits").fetchone() == (2,)

for first in [
    "REPLACE INTO hits VALUES (3)",
    "WITH c AS (SELECT 3) INSERT INTO hits SELECT * FROM c",
    f"/* */ {debit}",
]:
    with suppress(KeyError), tidewell.transaction(url, token) as tx:
        tx.execute(first)
        raise KeyError("it has changed its mind")

# So may one that follows many rows.
with tidewell.transaction(url, token) as tx:
    many = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 2000) "
    with check.assertRaisesRegex(ValueError, "overflow"):
        tx.execute(
            many + "SELECT zeroblob(100), abs(-9223372036854775807 - (i = 2000)) FROM n"
        )
    tx.execute(
        "CREATE TRIGGER idle AFTER DELETE ON hits BEGIN SELECT 1; SELECT 2; END;"
    )
    results = tx.execute(
        "SELECT ';' UNION ALL SELECT 'it''s; fine'; -- the end; really"
    )
assert results.fetchall() == [(";",), ("it's; fine",)]
assert not hasattr(results, "execute"), "it could write after its transaction"

with (
    check.assertRaisesRegex(ValueError, "one statement"),
    tidewell.transaction(url, token) as tx,
):
    tx.execute(f"{debit}; UPDATE accounts SET n = n + 10 WHERE id = 2")

# Each cursor tells of its own statement, and statements and values arrive as they were given.
with suppress(KeyError), tidewell.transaction(url, token) as tx:
    assert tx.execute("INSERT INTO notes VALUES (1)").lastrowid == 1
    assert tx.execute("INSERT INTO notes VALUES (2) RETURNING id").lastrowid == 2
    assert tx.execute("INSERT OR IGNORE INTO notes VALUES (1)").lastrowid is None
    assert tx.execute("DELETE FROM notes WHERE id = 3 RETURNING id").rowcount == 0
    assert tx.execute("SELECT id FROM notes LIMIT 1, 5").fetchall() == [(2,)]
    values = (2**63 - 1, 1.0, "é\u2028\0", b"", b"\xff", b"abc", None)
    assert repr(tx.execute("SELECT ?, ?, ?, ?, ?, ?, ?", values).fetchone()) == repr(
        values
    )
    assert tx.execute("SELECT 1", None).fetchone() == (1,)
    assert tx.execute("/* a */ SELECT CASE 1 WHEN 1 THEN 2 /* b */ END").fetchone()
    assert tx.execute("SELECT :a, :b", {"b": 2, "a": 1}).fetchone() == (1, 2)
    raise KeyError("it has changed its mind")

# Nothing runs after the transaction's own end.
with (
    check.assertRaises(tidewell.TransactionError),
    tidewell.transaction(url, token) as tx,
):
    tx.execute("ROLLBACK")
    tx.execute(debit)

# No statement commits a part of it.
for end in ["COMMIT", "; /* now */ -- then\n end transaction"]:
    with (
        check.assertRaisesRegex(tidewell.TransactionError, "leave out COMMIT"),
        tidewell.transaction(url, token) as tx,
    ):
        tx.execute(debit)
        with suppress(ValueError):
            tx.execute(end)
print("ok")
