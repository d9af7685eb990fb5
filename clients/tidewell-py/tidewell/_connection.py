"""A connection: when its transactions begin and end, and which thread may use it."""

import os
import sqlite3
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from types import TracebackType
from typing import Any, Self, TypeVar
from weakref import WeakSet

from . import _sql
from ._attempts import Attempt, attempts
from ._cursor import Cursor
from ._errors import error
from ._http import Http
from ._stream import Stream
from ._values import Json, Parameters, arguments, statement, text

T = TypeVar("T")

_LEVELS = (None, "", "DEFERRED", "IMMEDIATE", "EXCLUSIVE", "CONCURRENT")
# Far below a request's limits of 32 MiB and two million objects.
_BATCH_BYTES_MAX = 8 << 20
_NO_RESULT: Json = {"cols": [], "rows": [], "affected_row_count": 0, "last_insert_rowid": None}

_connections: WeakSet["Connection"] = WeakSet()


class Connection:
    """It sends nothing until its first statement, so that making one doesn't wake the database.

    `timeout` is how many seconds a call may spend on refusals, or on waiting for another thread's transaction.
    `request_timeout` limits each wait for the server's answer.
    """

    Warning, Error, InterfaceError = sqlite3.Warning, sqlite3.Error, sqlite3.InterfaceError
    DatabaseError, DataError, InternalError = sqlite3.DatabaseError, sqlite3.DataError, sqlite3.InternalError
    OperationalError, IntegrityError = sqlite3.OperationalError, sqlite3.IntegrityError
    ProgrammingError, NotSupportedError = sqlite3.ProgrammingError, sqlite3.NotSupportedError

    def __init__(
        self,
        database: str,
        auth_token: str | None = None,
        *,
        timeout: float = 30,
        request_timeout: float | None = None,
        isolation_level: str | None = "",
        autocommit: bool | None = None,
        detect_types: int = 0,
        check_same_thread: bool = True,
    ) -> None:
        self._stream = Stream(Http(database, auth_token, request_timeout), timeout)
        self._turns = threading.Condition()
        self._keeps_threads_apart = check_same_thread
        self._owner: threading.Thread | None = None
        # How many `with` blocks are open.
        self._depth = 0
        # The thread that entered them.
        self._enterer: threading.Thread | None = None
        # The driver has begun the transaction for a query, and only queries have followed.
        self._has_only_read = False
        self._has_temporary_objects = False
        self._why_closed: str | None = None
        self._level, self._autocommit = _checked(isolation_level), autocommit
        self.detect_types = detect_types
        self.row_factory: Callable[[Cursor, tuple[Any, ...]], Any] | None = None
        _connections.add(self)

    @property
    def in_transaction(self) -> bool:
        return self._stream.in_transaction

    @property
    def isolation_level(self) -> str | None:
        """The kind of `BEGIN` that the driver sends. With `None`, it sends one only in a `with` block."""
        return self._level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        if _checked(level) is None:
            self.commit()
        self._level = _checked(level)

    @property
    def autocommit(self) -> bool | None:
        """If false, any statement begins a transaction, and if true none does. If `None`, a change of rows does."""
        return self._autocommit

    @autocommit.setter
    def autocommit(self, autocommit: bool | None) -> None:
        if autocommit:
            self.commit()
        self._autocommit = autocommit

    @property
    def position(self) -> int | None:
        """The position that the last statement made or saw."""
        return self._stream.position

    @property
    def min_position(self) -> int | None:
        """A replica answers at this position or later."""
        return self._stream.min_position

    @min_position.setter
    def min_position(self, position: int | None) -> None:
        self._stream.min_position = position

    def cursor(self, factory: Callable[["Connection"], Cursor] = Cursor) -> Cursor:
        self._check_open()
        return factory(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> Cursor:
        return self.cursor().executemany(sql, rows)

    def executescript(self, sql: str) -> Cursor:
        return self.cursor().executescript(sql)

    def commit(self) -> None:
        with self._turn():
            if self.in_transaction:
                self._stream.commit()

    def rollback(self) -> None:
        with self._turn():
            self._stream.rollback()

    def close(self) -> None:
        with self._turns:
            if self._why_closed is None:
                self._why_closed = "Cannot operate on a closed database."
                self._stream.close(self._has_temporary_objects)
                self._turns.notify_all()

    def __enter__(self) -> Self:
        """The block is one transaction from its first statement. A block within it is a savepoint."""
        with self._turn(enters=True):
            if self._depth:
                self._execute("SAVEPOINT tidewell", ())
            self._depth, self._enterer = self._depth + 1, threading.current_thread()
        return self

    def __exit__(self, kind: type[BaseException] | None, _: BaseException | None, __: TracebackType | None) -> None:
        with self._turn():
            self._depth -= 1
            if self._depth:
                self._end_savepoint(kind is None)
                return
            try:
                if kind is None:
                    self.commit()
            finally:
                self._stream.rollback()

    def _watch(self, attempt: Attempt) -> None:
        """Due before the transaction's first statement, and within its block if it has one."""
        with self._turn():
            if self.in_transaction or self._depth > 1:
                raise sqlite3.ProgrammingError("retry_transaction can't run inside a transaction")
            attempt.watch(self._stream)

    def _end_savepoint(self, keeps: bool) -> None:
        steps = ["RELEASE tidewell"] if keeps else ["ROLLBACK TO tidewell", "RELEASE tidewell"]
        try:
            self._stream.execute([statement(it) for it in steps], may_commit=False)
        except sqlite3.Error as failure:
            self._stream.fail(str(failure))
            if keeps:
                raise

    def _check_open(self) -> None:
        if self._why_closed is not None:
            raise sqlite3.ProgrammingError(self._why_closed)

    def _rival(self, enters: bool) -> threading.Thread | None:
        """Even if threads share transactions, a block must not become a savepoint that another thread can undo."""
        if self._keeps_threads_apart:
            holder = self._owner if self._depth or self.in_transaction else None
        else:
            holder = self._enterer if self._depth and enters else None
        return None if holder is threading.current_thread() else holder

    def _is_free(self, enters: bool) -> bool:
        rival = self._rival(enters)
        return rival is None or not rival.is_alive() or self._why_closed is not None

    @contextmanager
    def _turn(self, *, enters: bool = False) -> Iterator[None]:
        """A transaction belongs to the thread that began it, so that no other's statement or commit joins it."""
        with self._turns:
            if not self._turns.wait_for(lambda: self._is_free(enters), self._stream.patience_s):
                raise error("SQLITE_BUSY", "database is locked: another thread has a transaction on this connection")
            self._check_open()
            if self._rival(enters) is not None:
                self._depth = 0
                self._stream.fail("the thread that began it has ended")
            self._owner = threading.current_thread()
            try:
                yield
            finally:
                self._turns.notify_all()

    def _begin_before(self, sql: str, verb: str) -> str | None:
        if self.in_transaction:
            return None
        is_manual = self._level is not None and self._autocommit is not True
        if self._depth or (is_manual and self._autocommit is False):
            begins = not _sql.stands_alone(sql, verb)
        else:
            begins = is_manual and verb in _sql.WRITES
        return f"BEGIN {self._level or ''}".rstrip() if begins else None

    def _execute(self, sql: str, parameters: Parameters) -> tuple[str, Json]:
        verb, encoded = _sql.verb(sql), statement(sql, parameters)
        with self._turn():
            if not verb:
                return verb, _NO_RESULT
            if self.in_transaction and _sql.is_whole_rollback(sql):
                self._stream.rollback()
                return verb, _NO_RESULT
            # A program for `sqlite3`, such as Celery's broker, may query first and then begin its transaction itself.
            if verb == "BEGIN" and self._has_only_read and self._stream.failure is None:
                self._stream.rollback()
            if verb == "BEGIN" and self._stream.attempt:
                encoded = statement(self._stream.opening(sql))
            self._has_only_read = verb == "SELECT" and (self._has_only_read or not self.in_transaction)
            self._has_temporary_objects |= verb == "CREATE" and _sql.may_make_temporary(sql)
            may_commit = (
                verb in ("COMMIT", "END", "RELEASE") if self.in_transaction else verb not in ("SELECT", "BEGIN")
            )
            return verb, self._stream.execute([encoded], begin=self._begin_before(sql, verb), may_commit=may_commit)[0]

    def _execute_many(self, sql: str, rows: Iterable[Parameters]) -> int:
        """Gives the count of changed rows. Outside a transaction it makes one, so that no row commits alone."""
        verb = _sql.verb(sql)
        if verb not in _sql.WRITES:
            raise sqlite3.ProgrammingError("executemany() can only execute DML statements.")
        with self._turn():
            if not self.in_transaction and self._begin_before(sql, verb) is None:
                with self:
                    return self._execute_many(sql, rows)
            changed, self._has_only_read = 0, False
            for batch in _batches(sql, rows):
                results = self._stream.execute(batch, begin=self._begin_before(sql, verb), may_commit=False)
                changed += sum(result["affected_row_count"] for result in results)
            return changed

    def _execute_script(self, sql: str) -> None:
        with self._turn():
            # `sqlite3` commits first, but that would split a block.
            if not self._depth and self._autocommit is None:
                self.commit()
            elif _sql.verb(sql) != "BEGIN" and (begin := self._begin_before("", "")):
                self._stream.execute([], begin=begin, may_commit=False)
            self._has_only_read = False
            self._has_temporary_objects |= _sql.may_make_temporary(sql)
            self._stream.script(sql)

    def _leave_to_parent(self) -> None:
        self._turns = threading.Condition()
        self._stream.leave_to_parent()
        if self._owner is not threading.current_thread() and self._keeps_threads_apart:
            # That thread doesn't exist here.
            self._depth = 0
            self._stream.rollback()
        if self._has_temporary_objects:
            self._why_closed = (
                "Cannot operate on a closed database. Its temporary objects belong to the parent process."
            )


def retry_transaction(db: Connection, work: Callable[[Connection], T]) -> T:
    """Runs `work` in a `with db:` block, and again after a conflict. The third try takes the lock, and can't conflict."""
    for attempt in attempts():
        with attempt, db:
            db._watch(attempt)
            return attempt.checked(work(db))
    raise AssertionError("the last try returns or raises")


def _checked(level: str | None) -> str | None:
    level = level if level is None else str.upper(level)
    if level not in _LEVELS:
        raise ValueError("isolation_level must be None, '', 'DEFERRED', 'IMMEDIATE', 'EXCLUSIVE' or 'CONCURRENT'")
    return level


def _batches(sql: str, rows: Iterable[Parameters]) -> Iterator[list[bytes]]:
    encoded_sql, size = text(sql), 0
    batch: list[bytes] = []
    for row in rows:
        encoded = b'{"sql":%b,"want_rows":false,%b}' % (encoded_sql, arguments(sql, row))
        if batch and size + len(encoded) > _BATCH_BYTES_MAX:
            yield batch
            batch, size = [], 0
        batch.append(encoded)
        size += len(encoded)
    if batch:
        yield batch


def _after_fork() -> None:
    for connection in list(_connections):
        connection._leave_to_parent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
