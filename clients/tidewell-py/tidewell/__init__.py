"""Transactions for `libsql` that commit whole or not at all.

That driver sends `BEGIN` only before some writes, and keeps a stream whose `ROLLBACK` the network has lost, so that
the next try joins the first. Here each transaction has a connection of its own, and always sends `BEGIN`.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Literal, Protocol

import libsql  # type: ignore[import-untyped, import-not-found, unused-ignore]

__all__ = ["Cursor", "Mode", "Transaction", "TransactionError", "transaction"]

Mode = Literal["DEFERRED", "IMMEDIATE", "EXCLUSIVE"]
Row = tuple[Any, ...]


class Cursor(Protocol):
    """The results of a statement."""

    @property
    def description(self) -> Sequence[Row] | None: ...
    @property
    def lastrowid(self) -> int | None: ...
    @property
    def rowcount(self) -> int: ...
    def fetchone(self) -> Row | None: ...
    def fetchmany(self, size: int = ..., /) -> list[Row]: ...
    def fetchall(self) -> list[Row]: ...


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
            cursor: Cursor = self._connection.execute(sql, parameters)
        except BaseException as error:
            if not _is_answer(error):
                self._failure = error
            raise
        return cursor

    def executemany(self, sql: str, rows: Iterable[Sequence[Any]]) -> None:
        for parameters in rows:
            self.execute(sql, parameters)

    def _check(self) -> None:
        if self._failure is not None:
            raise TransactionError(f"this transaction has failed: {self._failure}") from self._failure
        if self._has_ended or not self._connection.in_transaction:
            raise TransactionError("this transaction has ended")


def _is_answer(error: BaseException) -> bool:
    """Whether SQL refused the statement. After any other failure, it is unknown whether the statement ran."""
    return isinstance(error, ValueError) and any(f'code: "{kind}' in str(error) for kind in ("SQL", "ARGS_"))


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
