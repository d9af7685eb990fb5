"""SQLAlchemy's dialect, for `create_engine` and `create_async_engine`: sqlite+tidewell://:TOKEN@HOST:PORT/db/NAME."""

# mypy: allow-untyped-calls

import re
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Any, Self, TypeVar
from weakref import WeakKeyDictionary

from sqlalchemy import URL, Connection, exc, pool, util
from sqlalchemy.dialects.sqlite.base import SQLiteExecutionContext
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.engine import AdaptedConnection

import tidewell

from ._attempts import Attempt, attempts
from ._errors import code_of
from ._values import Parameters
from ._worker import Worker

T = TypeVar("T")

_LOOPBACK = re.compile(r"(.*\.)?localhost|127(\.\d+){3}|::1")
_OPTIONS: dict[str, Callable[[str], Any]] = {
    "auth_token": str,
    "timeout": float,
    "request_timeout": float,
    "detect_types": int,
    "isolation_level": str,
}

# The `isolation_level` and `autocommit` that each connection had before `AUTOCOMMIT`.
_modes: WeakKeyDictionary[tidewell.Connection, tuple[str | None, bool | None]] = WeakKeyDictionary()


class Dialect(SQLiteDialect_pysqlite):
    """As on `sqlite3`, a change of rows begins a transaction. Here a savepoint does too."""

    driver = "tidewell"
    supports_statement_cache = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return tidewell

    @classmethod
    def get_async_dialect_cls(cls, url: URL) -> type["Dialect"]:
        return AsyncDialect

    @classmethod
    def get_pool_class(cls, url: URL) -> type[pool.Pool]:
        return pool.QueuePool

    def retrieve_dbapi_version(self, dbapi: Any) -> Any:
        return util.parse_version_string(tidewell.__version__)

    def create_connect_args(self, url: URL) -> tuple[list[str], dict[str, Any]]:
        query = {name: values[-1] for name, values in url.normalized_query.items()}
        if not url.host or (url.username and not url.password):
            raise exc.ArgumentError("the URL must have the form sqlite+tidewell://:TOKEN@HOST:PORT/db/NAME")
        is_secure = util.asbool(query.pop("secure", not _LOOPBACK.fullmatch(url.host)))
        if unknown := sorted(query.keys() - _OPTIONS.keys()):
            raise exc.ArgumentError(f"the URL may have secure, {', '.join(_OPTIONS)}, but not {', '.join(unknown)}")
        address = URL.create("https" if is_secure else "http", host=url.host, port=url.port)
        options = {name: _OPTIONS[name](value) for name, value in query.items()}
        # The pool sees to it that a connection has one user at a time.
        fixed = {"auth_token": url.password, "check_same_thread": False}
        return [f"{address}/{url.database or ''}"], fixed | options

    def on_connect(self) -> Any:
        """The server has the functions that SQLAlchemy would add."""
        return None

    def connect(self, *arguments: Any, **options: Any) -> Any:
        connection = tidewell.connect(*arguments, **options)
        connection._puts_off_keys = True
        return connection

    def do_ping(self, dbapi_connection: Any) -> bool:
        # Under `autocommit=False`, a query would begin a transaction.
        dbapi_connection.execute("PRAGMA foreign_keys")
        return True

    def set_isolation_level(self, dbapi_connection: Any, level: Any) -> None:
        """`autocommit` would outrank the level that stands for `AUTOCOMMIT`. Both come back afterwards."""
        driver = self.get_driver_connection(dbapi_connection)
        before = _modes.pop(driver, None) or (driver.isolation_level, driver.autocommit)
        super().set_isolation_level(dbapi_connection, level)
        if level == "AUTOCOMMIT":
            _modes[driver], driver._autocommit = before, None
        else:
            driver._level, driver._autocommit = before[0] or "", before[1]

    def do_savepoint(self, connection: Any, name: str) -> None:
        if begin := connection.connection.driver_connection._begin_before_savepoint():
            connection.exec_driver_sql(begin)
        super().do_savepoint(connection, name)

    def do_commit(self, dbapi_connection: Any) -> None:
        # SQLAlchemy takes a transaction for ended once its commit has failed.
        try:
            dbapi_connection.commit()
        except tidewell.Error:
            dbapi_connection.rollback()
            raise

    def is_disconnect(self, e: Any, connection: Any, cursor: Any) -> bool:
        """A connection outlives a network's failure, but not the loss of its stream."""
        return code_of(e) in ("STREAM_EXPIRED", "PROTOCOL_ERROR") or super().is_disconnect(e, connection, cursor)


class _AwaitingCursor(tidewell.Cursor):
    def __init__(self, adapted: "_AwaitingConnection", connection: tidewell.Connection) -> None:
        super().__init__(connection)
        self._wait = adapted.wait

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        return self._wait(partial(super().execute, sql, parameters))

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> Self:
        return self._wait(partial(super().executemany, sql, rows))

    def executescript(self, sql: str) -> Self:
        return self._wait(partial(super().executescript, sql))

    async def _async_soft_close(self) -> None:
        """SQLAlchemy calls this to free what a cursor holds on the server, which here is nothing."""


class _AwaitingConnection(AdaptedConnection):
    """Has the blocking interface, but lets the event loop run while it waits."""

    _connection: Any

    def __init__(self, connection: tidewell.Connection) -> None:
        self._connection, self._worker = connection, Worker(connection._stream)

    def wait(self, call: Callable[[], T]) -> T:
        return util.await_only(self._worker.run(call))

    @property
    def isolation_level(self) -> Any:
        return self._connection.isolation_level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        self.wait(partial(setattr, self._connection, "isolation_level", level))

    @property
    def autocommit(self) -> Any:
        return self._connection.autocommit

    @autocommit.setter
    def autocommit(self, autocommit: bool | None) -> None:
        self.wait(partial(setattr, self._connection, "autocommit", autocommit))

    def cursor(self, server_side: bool = False) -> Any:
        return self._connection.cursor(partial(_AwaitingCursor, self))

    def execute(self, sql: str, parameters: Parameters = ()) -> Any:
        return self.cursor().execute(sql, parameters)

    def commit(self) -> None:
        self.wait(self._connection.commit)

    def rollback(self) -> None:
        util.await_only(self._worker.finish(self._connection.rollback))

    def close(self) -> None:
        util.await_only(self._worker.finish(self._connection.close))

    def terminate(self) -> None:
        self._worker.submit(self._connection.close)


class _StreamingContext(SQLiteExecutionContext):
    def create_server_side_cursor(self) -> Any:
        return self._dbapi_connection.cursor()


class AsyncDialect(Dialect):
    is_async = True
    has_terminate = True
    supports_statement_cache = True
    # `stream()` needs these. Their rows still arrive whole.
    supports_server_side_cursors = True
    execution_ctx_cls = _StreamingContext

    @classmethod
    def get_pool_class(cls, url: URL) -> type[pool.Pool]:
        return pool.AsyncAdaptedQueuePool

    def connect(self, *arguments: Any, **options: Any) -> Any:
        return _AwaitingConnection(super().connect(*arguments, **options))

    def do_terminate(self, dbapi_connection: Any) -> None:
        dbapi_connection.terminate()

    def get_driver_connection(self, connection: Any) -> Any:
        return connection._connection


def retry_transaction(source: Any, work: Callable[[Any], T]) -> T:
    """Runs `work` in a `with source.begin()` block, and again after a conflict, as `tidewell.retry_transaction` does.

    `source` is an engine, and `work` then gets a connection, or a `sessionmaker`, and `work` then gets a session.
    """
    for attempt in attempts():
        with attempt, source.begin() as opened:
            _watch(opened, attempt)
            return attempt.checked(work(opened))
    raise AssertionError("the last try returns or raises")


async def retry_async_transaction(source: Any, work: Callable[[Any], Awaitable[T]]) -> T:
    """The same for an asynchronous engine, or an `async_sessionmaker`."""
    for attempt in attempts():
        with attempt:
            async with source.begin() as opened:
                await opened.run_sync(_watch, attempt)
                return attempt.checked(await work(opened))
    raise AssertionError("the last try returns or raises")


def _watch(opened: Any, attempt: Attempt) -> None:
    connection = opened if isinstance(opened, Connection) else opened.connection()
    # A program's tests may run on another driver.
    if isinstance(driver := connection.connection.driver_connection, tidewell.Connection):
        driver._watch(attempt)
