"""Begins a transfer with a script that leaves a savepoint open, prints its error, and runs it again with BEGIN."""

import libsql

from connect import token, url

db = libsql.connect(url, auth_token=token)


def transfer(begin):
    with db:
        db.executescript(f"{begin}; UPDATE accounts SET n = n - 10 WHERE id = 1")
        db.execute("UPDATE accounts SET n = n + 10 WHERE id = 2")


try:
    transfer("SAVEPOINT a")
except ValueError as error:
    print(error)
transfer("BEGIN")
