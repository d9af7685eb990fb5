"""A connection: when its transactions begin and end, and which thread may use it."""

import os
import sqlite3
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from types import TracebackType
from typing import Any, Self, TypeVar
from weakref import WeakSet

from . import _sql
from ._attempts import Attempt, attempts
from ._blocks import Block, Blocks
from ._cursor import Cursor
from ._errors import TRANSACTION_ABORTED, error
from ._http import Http
from ._many import Many
from ._stream import Stream
from ._values import Json, Parameters, statement

T = TypeVar("T")

_LEVELS = (None, "", "DEFERRED", "IMMEDIATE", "EXCLUSIVE", "CONCURRENT")
# `sqlite3.LEGACY_TRANSACTION_CONTROL`, from Python 3.12.
_LEGACY = -1
_THREAD_ENDED = "the thread that began it has ended"
_SKIPPED = "a row of executemany() has failed, and the rows that its iterator gave after that one have not run"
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
        if not timeout >= 0 or not (request_timeout is None or request_timeout > 0):
            raise ValueError("timeout must be 0 or more seconds, and request_timeout must be more than 0 or None")
        if detect_types & ~(sqlite3.PARSE_DECLTYPES | sqlite3.PARSE_COLNAMES):
            raise ValueError("detect_types may have only PARSE_DECLTYPES and PARSE_COLNAMES")
        self._stream = Stream(Http(database, auth_token, request_timeout), timeout)
        self._turns = threading.Condition()
        self._keeps_threads_apart = check_same_thread
        self._owner: threading.Thread | None = None
        self._blocks = Blocks()
        # The `executemany` whose iterator is running.
        self._many: Many | None = None
        # Set under frameworks, whose migrations turn foreign keys back on just before they commit.
        self._puts_off_keys = False
        self._owes_keys = False
        self._has_temporary_objects = False
        self._why_closed: str | None = None
        self._level, self._autocommit = _checked(isolation_level), _checked_autocommit(autocommit)
        self.detect_types = detect_types
        self.row_factory: Callable[[Cursor, tuple[Any, ...]], Any] | None = None
        _connections.add(self)

    @property
    def in_transaction(self) -> bool:
        return self._stream.in_transaction or (self._many is not None and self._many.holds_rows)

    @property
    def isolation_level(self) -> str | None:
        """The kind of `BEGIN` that the driver sends. If `autocommit` is `None` too, `None` stops it outside blocks."""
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
        if _checked_autocommit(autocommit):
            self.commit()
        self._autocommit = _checked_autocommit(autocommit)

    @property
    def text_factory(self) -> type[str]:
        return str

    @text_factory.setter
    def text_factory(self, factory: object) -> None:
        if factory is not str:
            raise sqlite3.NotSupportedError("text_factory can only be str. To read bytes, use CAST(... AS BLOB)")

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
            self._check_task()
            if self.in_transaction:
                self._stream.commit()

    def rollback(self) -> None:
        with self._turn():
            blocks = self._blocks.open
            if blocks and not blocks[0].thread.is_alive():
                self._blocks.give_up(_THREAD_ENDED)
            # The caller may be another request, and the block must not commit its rest without its start.
            elif blocks and self.in_transaction and not blocks[0].encloses(sys._getframe()):
                blocks[0].failure = "rollback() was called from outside it"
            self._stream.rollback()

    def close(self) -> None:
        with self._turns:
            if self._why_closed is None:
                self._why_closed = "Cannot operate on a closed database."
                self._stream.close(self._has_temporary_objects)
                self._turns.notify_all()

    def __enter__(self) -> Self:
        """The block is one transaction from its first statement. A block within it is a savepoint."""
        caller = sys._getframe(1)
        with self._turn(enters=True):
            last = self._blocks.open[-1] if self._blocks.open else None
            if last and not (last.thread is threading.current_thread() and last.encloses(caller)):
                raise sqlite3.ProgrammingError(
                    "this connection has an open `with` block that this one isn't inside, such as that of another "
                    "request, task or generator. Give each a connection of its own"
                )
            self._enter(Block(caller))
        return self

    def __exit__(self, kind: type[BaseException] | None, _: BaseException | None, __: TracebackType | None) -> None:
        with self._turns:
            found = self._blocks.ended_by(sys._getframe(1))
            if not found:
                raise sqlite3.ProgrammingError("this connection has no open `with` block")
            block = found[-1]
            if block in self._blocks.open:
                if found[0] not in self._blocks.open:
                    self._give_up("its end can't be told from that of an earlier block")
                elif self._keeps_threads_apart and block.thread is not threading.current_thread():
                    block.failure = "another thread has entered it, which takes check_same_thread=False"
            self._leave(block, kind is None)

    def _enter(self, block: Block) -> None:
        if self._blocks.open:
            self._execute("SAVEPOINT tidewell", ())
        self._blocks.open.append(block)

    def _leave(self, block: Block, keeps: bool) -> None:
        """Raises unless it has done as `keeps` says."""
        with self._turns:
            if self._many:
                # The rows belong to this block. `executemany` raises their failure.
                with suppress(sqlite3.Error):
                    self._many.flush()
            blocks = self._blocks.open
            is_open = block in blocks
            if is_open and block is not blocks[-1]:
                block.failure = "a block has outlasted the one around it"
                self._blocks.give_up(block.failure, keep=blocks.index(block) + 1)
            self._blocks.forget(block)
            self._turns.notify_all()
            self._check_open()
            if is_open:
                self._owner = threading.current_thread()
                (self._end_savepoint if blocks else self._end_transaction)(keeps and block.failure is None)
            elif not blocks and self._owner is threading.current_thread():
                self._stream.fail("its statements may be those of a block that has failed")
            if keeps and block.failure is not None:
                raise error(TRANSACTION_ABORTED, f"this block has stored nothing, since {block.failure}")

    def _end_transaction(self, keeps: bool) -> None:
        try:
            if keeps:
                self.commit()
        finally:
            self._stream.rollback()

    def _end_savepoint(self, keeps: bool) -> None:
        steps = ["RELEASE tidewell"] if keeps else ["ROLLBACK TO tidewell", "RELEASE tidewell"]
        try:
            if not keeps:
                self._forgive_skipped_rows()
            self._stream.execute([statement(it) for it in steps], may_commit=False)
        except BaseException as failure:
            self._stream.fail(str(failure))
            if keeps or not isinstance(failure, sqlite3.Error):
                raise

    def _give_up(self, why: str) -> None:
        """The next statement may be one of those blocks', so nothing runs until a rollback."""
        if self._blocks.open or self.in_transaction:
            self._stream.halt(why)
        self._blocks.give_up(why)

    def _watch(self, attempt: Attempt) -> None:
        """Due before the transaction's first statement, and within its block if it has one."""
        with self._turn():
            if self.in_transaction or len(self._blocks.open) > 1:
                raise sqlite3.ProgrammingError("retry_transaction can't run inside a transaction")
            attempt.watch(self._stream)

    def _check_open(self) -> None:
        if self._why_closed is not None:
            raise sqlite3.ProgrammingError(self._why_closed)

    def _check_task(self) -> None:
        """Due before a write, which the open block could undo, and before a commit, which would split that block."""
        if any(it.is_another_tasks() for it in self._blocks.open):
            raise sqlite3.ProgrammingError(
                "another task has an open `with` block on this connection. Give each a connection of its own"
            )

    def _rival(self, enters: bool) -> threading.Thread | None:
        """Even if threads share transactions, a block must not become a savepoint that another thread can undo."""
        blocks = self._blocks.open
        if self._keeps_threads_apart:
            holder = self._owner if blocks or self.in_transaction else None
        else:
            holder = blocks[-1].thread if blocks and enters else None
        return None if holder is threading.current_thread() else holder

    def _is_free(self, enters: bool) -> bool:
        rival = self._rival(enters)
        return rival is None or not rival.is_alive() or self._why_closed is not None

    @contextmanager
    def _turn(self, *, enters: bool = False) -> Iterator[None]:
        """A transaction belongs to the thread that began it, so that no other's statement or commit joins it."""
        with self._turns:
            patience_s = min(self._stream.patience_s, threading.TIMEOUT_MAX)
            if not self._turns.wait_for(lambda: self._is_free(enters), patience_s):
                raise error("SQLITE_BUSY", "database is locked: another thread has a transaction on this connection")
            self._check_open()
            if self._rival(False) is not None:
                self._give_up(_THREAD_ENDED)
            self._owner = threading.current_thread()
            try:
                if self._many:
                    self._many.flush()
                yield
            finally:
                self._turns.notify_all()

    def _begins_at_any_statement(self) -> bool:
        return bool(self._blocks.open) or self._stream.attempt is not None or self._autocommit is False

    def _begin_before(self, sql: str) -> str | None:
        """Outside blocks and retried functions, this is the rule of `sqlite3`."""
        if self.in_transaction:
            return None
        first = _sql.first_word(sql)
        if self._begins_at_any_statement():
            begins = not _sql.stands_alone(sql, first)
        else:
            begins = self._autocommit is None and self._level is not None and first in _sql.WRITES
        return f"BEGIN {self._level or ''}".rstrip() if begins else None

    def _begin_before_savepoint(self) -> str | None:
        """For a framework's savepoint, whose release must not commit, as that of an outermost one does."""
        return None if self._begins_at_any_statement() else self._begin_before("INSERT")

    def _check_keys(self, settings: Iterable[tuple[bool, bool]]) -> None:
        """SQLite ignores `PRAGMA foreign_keys` inside a transaction, so one that would change the setting is refused."""
        are_on, owes = None, self._owes_keys
        for wanted, is_inside in settings:
            if not is_inside:
                are_on = wanted
            elif are_on is None:
                are_on = self._stream.is_on("foreign_keys")
            owes = wanted and not are_on and self._puts_off_keys
            if wanted != are_on and not owes:
                raise error(
                    "SQL_INPUT_ERROR",
                    "PRAGMA foreign_keys can't change inside a transaction. Set it before that begins, or after its end",
                )
        self._owes_keys = owes

    def _send(self, sql: str, statements: list[bytes], may_commit: bool = False) -> list[Json]:
        """Sends one or more runs of `sql`, after the `BEGIN` that is due."""
        self._check_open()
        begin, stream = self._begin_before(sql), self._stream
        self._pay_keys()
        try:
            return stream.execute(statements, begin=begin, may_commit=may_commit)
        except (sqlite3.OperationalError, sqlite3.ProgrammingError):
            # `sqlite3` compiles a write before it begins a transaction for it.
            if begin and not self._begins_at_any_statement() and stream.failure is None and not stream.compiles(sql):
                defers = stream.is_on("defer_foreign_keys")
                stream.rollback()
                if defers:
                    stream.execute([statement("PRAGMA defer_foreign_keys = ON")], may_commit=False)
            raise

    def _execute(self, sql: str, parameters: Parameters) -> tuple[str, Json]:
        verb, encoded = _sql.verb(sql), statement(sql, parameters)
        with self._turn():
            if not verb:
                return verb, _NO_RESULT
            if self.in_transaction and _sql.is_whole_rollback(sql):
                self.rollback()
                return verb, _NO_RESULT
            if verb != "SELECT":
                self._check_task()
            self._pay_keys()
            if verb == "SELECT" and not (self.in_transaction or self._begins_at_any_statement()):
                return verb, self._stream.query(encoded)
            if verb == "ROLLBACK":
                self._forgive_skipped_rows()
            elif verb == "PRAGMA":
                self._check_keys(_sql.settings_of_keys(sql, self.in_transaction))
            elif verb == "BEGIN" and self._stream.attempt:
                encoded = statement(self._stream.opening(sql))
            self._has_temporary_objects |= verb == "CREATE" and _sql.may_make_temporary(sql)
            may_commit = verb in _sql.COMMITS if self.in_transaction else verb != "BEGIN"
            return verb, self._send(sql, [encoded], may_commit)[0]

    def _execute_many(self, sql: str, rows: Iterable[Parameters]) -> int:
        """Gives the count of changed rows. Outside a transaction it makes one, so that no row commits alone."""
        if _sql.verb(sql) not in _sql.WRITES:
            raise sqlite3.ProgrammingError("executemany() can only execute DML statements.")
        with self._turn(), nullcontext() if self.in_transaction or self._begin_before(sql) else self:
            self._check_task()
            many, outer, iterator = Many(sql, partial(self._send, sql)), self._many, iter(rows)
            self._many = many
            try:
                return many.run(iterator)
            finally:
                self._many = outer
                # A loader that goes on with its iterator would miss those rows.
                if many.has_skipped and iterator is rows:
                    self._stream.fail(_SKIPPED)

    def _forgive_skipped_rows(self) -> None:
        """For a rollback to a savepoint, which undoes that whole `executemany`."""
        if self._stream.failure == _SKIPPED:
            self._stream.failure = None

    def _execute_script(self, sql: str) -> None:
        with self._turn():
            self._check_task()
            # `sqlite3` commits first, but that would split a block.
            if self._autocommit is None and not self._begins_at_any_statement():
                self.commit()
            begins = self._begins_at_any_statement() and not self.in_transaction
            lead, rest = _sql.split_before_begin(sql) if begins else ("", sql)
            begin = self._begin_before(next(_sql.statements(rest))) if begins and rest else None
            is_inside = self.in_transaction or begin is not None
            self._pay_keys()
            self._check_keys([*_sql.settings_of_keys(lead, False), *_sql.settings_of_keys(rest, is_inside)])
            self._has_temporary_objects |= _sql.may_make_temporary(sql)
            # A refused script keeps what it has done to temporary tables.
            send = partial(self._stream.script, is_repeatable=not self._has_temporary_objects)
            if begin is None:
                return send(sql)
            if lead:
                send(lead)
            self._stream.execute([], begin=begin, may_commit=False)
            send(rest)

    def _pay_keys(self) -> None:
        """Turns them on, if a transaction that has since ended asked for that."""
        if self._owes_keys and not self.in_transaction:
            self._stream.execute([statement("PRAGMA foreign_keys = ON")], may_commit=False)
            self._owes_keys = False

    def _leave_to_parent(self) -> None:
        self._turns, self._many = threading.Condition(), None
        self._stream.leave_to_parent()
        self._give_up("it belongs to the process that this one was forked from")
        # The thread that had the transaction doesn't exist here, and none of its statements can follow.
        if self._owner is not threading.current_thread() and self._keeps_threads_apart:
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


def _checked_autocommit(autocommit: bool | None) -> bool | None:
    if autocommit is None or isinstance(autocommit, bool):
        return autocommit
    if autocommit != _LEGACY:
        raise ValueError("autocommit must be True, False, None or sqlite3.LEGACY_TRANSACTION_CONTROL")
    return None


def _after_fork() -> None:
    for connection in list(_connections):
        connection._leave_to_parent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
