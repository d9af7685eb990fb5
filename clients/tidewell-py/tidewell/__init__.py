"""Transactions for `libsql` that commit whole or not at all.

That driver sends `BEGIN` only before some writes, and keeps a stream whose `ROLLBACK` the network has lost, so that
the next try joins the first. Here each transaction has a connection of its own, and always sends `BEGIN`.
"""

import re
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import islice
from typing import Any, Literal

import libsql  # type: ignore[import-untyped, import-not-found, unused-ignore]

__all__ = ["Cursor", "Mode", "Transaction", "TransactionError", "transaction"]

Mode = Literal["DEFERRED", "IMMEDIATE", "EXCLUSIVE"]
Row = tuple[Any, ...]

_QUOTED_OR_COMMENT = re.compile(r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]|--[^\n]*|/\*.*?(?:\*/|\Z)""", re.DOTALL)
# The driver words a cursor's error in one way, and a pipeline's in another.
_SQL_ERROR = re.compile(r'code: "?(SQL|ARGS_)')


class Cursor:
    """The results of a statement. They are read whole at once, so that `execute` sees any failure among them."""

    def __init__(self, cursor: Any) -> None:
        self._rows: Iterator[Row] = iter(cursor.fetchall() or ())
        self.description: Sequence[Row] | None = cursor.description
        self.lastrowid: int | None = cursor.lastrowid
        self.rowcount: int = cursor.rowcount

    def __iter__(self) -> Iterator[Row]:
        return self._rows

    def fetchone(self) -> Row | None:
        return next(self._rows, None)

    def fetchmany(self, size: int = 1) -> list[Row]:
        return list(islice(self._rows, size))

    def fetchall(self) -> list[Row]:
        return list(self._rows)


class TransactionError(ValueError):
    """A statement or a commit was not sent, since its transaction has ended or lost a request."""


class Transaction:
    """Runs statements in one transaction. It is made by `transaction`."""

    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._failure: BaseException | None = None
        self._has_ended = False

    def execute(self, sql: str, parameters: Sequence[Any] = ()) -> Cursor:
        self._check()
        try:
            _check_single(sql)
            return Cursor(self._connection.execute(sql, parameters))
        except BaseException as error:
            if not _is_answer(error):
                self._failure = error
            raise

    def executemany(self, sql: str, rows: Iterable[Sequence[Any]]) -> None:
        for parameters in rows:
            self.execute(sql, parameters)

    def _check(self) -> None:
        if self._failure is not None:
            raise TransactionError(f"this transaction has failed: {self._failure}") from self._failure
        if self._has_ended or not self._connection.in_transaction:
            raise TransactionError("this transaction has ended")


def _check_single(sql: str) -> None:
    """The driver would run the first of several statements, and drop the rest in silence."""
    bare = _QUOTED_OR_COMMENT.sub(" ", sql).strip("; \t\r\n")
    if any(sqlite3.complete_statement(bare[: end.end()]) for end in re.finditer(";", bare)):
        raise ValueError("execute takes one statement at a time")


def _is_answer(error: BaseException) -> bool:
    """Whether SQL refused the statement. After any other failure, it is unknown whether the statement ran."""
    return isinstance(error, ValueError) and _SQL_ERROR.search(str(error)) is not None


@contextmanager
def transaction(url: str, auth_token: str, mode: Mode | None = None) -> Iterator[Transaction]:
    """Commits at the end of the `with` block, or rolls back if that raises.

    If a statement gets no answer, all later ones fail, and so does the commit, even if the block catches the error.
    """
    connection = libsql.connect(url, auth_token=auth_token, isolation_level=None)
    opened = Transaction(connection)
    try:
        connection.execute(f"BEGIN {mode or ''}")
        yield opened
        opened._check()
        connection.commit()
    except BaseException:
        # If this is lost too, the server ends the transaction, which nothing can continue.
        with suppress(ValueError):
            connection.rollback()
        raise
    finally:
        opened._has_ended = True
        connection.close()
