"""A transaction with a connection of its own, which no statement can commit or outlive."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from threading import RLock
from typing import Any, Literal

from ._connection import Connection
from ._cursor import Cursor
from ._errors import code_of
from ._sql import verb
from ._values import Parameters

Mode = Literal["DEFERRED", "IMMEDIATE", "EXCLUSIVE"]


class TransactionError(ValueError):
    """A statement or a commit was not sent, since its transaction has ended, lost a request or was given COMMIT."""


class Result:
    """A statement's results, without a cursor's means to run another."""

    def __init__(self, cursor: Cursor) -> None:
        self.description, self.rowcount, self.lastrowid = cursor.description, max(cursor.rowcount, 0), cursor.lastrowid
        self.fetchone, self.fetchmany, self.fetchall = cursor.fetchone, cursor.fetchmany, cursor.fetchall

    def __iter__(self) -> Iterator[Any]:
        return iter(self.fetchone, None)


@contextmanager
def _as_value_errors() -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, OverflowError) as failure:
        code, message = code_of(failure), str(failure)
        raise ValueError(message if message.startswith(code) else f"{code}: {message}") from failure


class Transaction:
    """Runs statements in one transaction. It is made by `transaction`."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._turn = RLock()

    def execute(self, sql: str, parameters: Parameters = ()) -> Result:
        with self._admitted(sql):
            return Result(self._connection.execute(sql, parameters))

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> None:
        with self._admitted(sql):
            self._connection.executemany(sql, rows)

    @contextmanager
    def _admitted(self, sql: str) -> Iterator[None]:
        stream = self._connection._stream
        with self._turn, _as_value_errors():
            if verb(sql) in ("COMMIT", "END"):
                stream.fail("a transaction commits at the end of its block, so leave out COMMIT")
            if stream.failure is not None:
                raise TransactionError(f"this transaction has failed: {stream.failure}")
            if not stream.in_transaction:
                raise TransactionError("this transaction has ended")
            yield


@contextmanager
def transaction(url: str, auth_token: str, mode: Mode | None = None) -> Iterator[Transaction]:
    """Commits at the end of the `with` block, or rolls back if that raises. Its errors are `ValueError`s."""
    with _as_value_errors():
        connection = Connection(url, auth_token, check_same_thread=False)
    with closing(connection):
        with _as_value_errors():
            connection.execute(f"BEGIN {mode or ''}")
        opened = Transaction(connection)
        yield opened
        with opened._admitted(""):
            connection.commit()
