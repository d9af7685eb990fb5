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

# Nothing runs after the transaction's own end.
with (
    check.assertRaises(tidewell.TransactionError),
    tidewell.transaction(url, token) as tx,
):
    tx.execute("ROLLBACK")
    tx.execute(debit)
print("ok")
