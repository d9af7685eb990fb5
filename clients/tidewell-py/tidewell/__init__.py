"""Transactions that commit whole or not at all.

The `libsql` driver sends `BEGIN` only before some writes, and keeps a stream whose `ROLLBACK` the network has lost, so
that the next try joins the first. It also changes some statements, values and counts. Here each transaction has a
stream of its own, always sends `BEGIN`, and reports just what the server has answered.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import islice
from threading import Lock
from typing import Any, Literal

from ._stream import Json, Parameters, Stream, decode, execute, response

__all__ = ["Cursor", "Mode", "Transaction", "TransactionError", "transaction"]

Mode = Literal["DEFERRED", "IMMEDIATE", "EXCLUSIVE"]
Row = tuple[Any, ...]

_CLOSE = {"type": "close"}
_COMMIT = re.compile(r"(?:[\s;\ufeff]|--[^\n]*\n|/\*(?:(?!\*/).)*\*/)*(?:COMMIT|END)\b", re.IGNORECASE | re.DOTALL)


class Cursor:
    """The results of a statement. They are read whole at once, so that `execute` sees any failure among them."""

    def __init__(self, result: Json) -> None:
        self._rows: Iterator[Row] = (tuple(map(decode, row)) for row in result["rows"])
        columns = tuple((column["name"], *[None] * 6) for column in result["cols"])
        self.description: Sequence[Row] | None = columns or None
        self.rowcount: int = result["affected_row_count"]
        rowid = result["last_insert_rowid"]
        self.lastrowid: int | None = int(rowid) if rowid is not None and self.rowcount else None

    def __iter__(self) -> Iterator[Row]:
        return self._rows

    def fetchone(self) -> Row | None:
        return next(self._rows, None)

    def fetchmany(self, size: int = 1) -> list[Row]:
        return list(islice(self._rows, size))

    def fetchall(self) -> list[Row]:
        return list(self._rows)


class TransactionError(ValueError):
    """A statement or a commit was not sent, since its transaction has ended, lost a request or was given COMMIT."""


class Transaction:
    """Runs statements in one transaction. It is made by `transaction`."""

    def __init__(self, stream: Stream) -> None:
        self._stream = stream
        self._turn = Lock()
        self._failure: BaseException | None = None
        self._has_ended = False

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        with self._turn:
            self._check()
            try:
                if _COMMIT.match(sql):
                    raise TransactionError("a transaction commits at the end of its block, so leave out COMMIT")
                result, *rest = self._stream.send(execute(sql, parameters), {"type": "get_autocommit"})
                # After any failure but one of SQL's, it is unknown whether the statement ran.
                if result["type"] == "error" and not result["error"]["code"].startswith(("SQL", "ARGS_")):
                    response(result)
                self._has_ended = response(rest[0])["is_autocommit"]
            except BaseException as error:
                self._failure = error
                raise
        return Cursor(response(result)["result"])

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> None:
        for parameters in rows:
            self.execute(sql, parameters)

    def _check(self) -> None:
        if self._failure is not None:
            raise TransactionError(f"this transaction has failed: {self._failure}") from self._failure
        if self._has_ended:
            raise TransactionError("this transaction has ended")

    def _commit(self) -> None:
        with self._turn:
            self._check()
            self._has_ended = True
            response(self._stream.send(execute("COMMIT"), _CLOSE)[0])

    def _close(self) -> None:
        with self._turn:
            self._has_ended = True
            if self._stream.baton is not None:
                # If this is lost too, the server ends the transaction, which nothing can continue.
                with suppress(ValueError):
                    self._stream.send(execute("ROLLBACK"), _CLOSE)
            self._stream.close()


@contextmanager
def transaction(url: str, auth_token: str, mode: Mode | None = None) -> Iterator[Transaction]:
    """Commits at the end of the `with` block, or rolls back if that raises.

    If a statement gets no answer, all later ones fail, and so does the commit, even if the block catches the error.
    """
    opened = Transaction(Stream(url, auth_token))
    try:
        opened.execute(f"BEGIN {mode or ''}")
        yield opened
        opened._commit()
    finally:
        opened._close()
