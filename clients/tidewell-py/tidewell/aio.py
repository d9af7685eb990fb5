"""The driver under asyncio.

Each connection waits for the network in a thread of its own. A shared pool could fill with writers that wait for the
lock, and leave no thread for the commit that would free it.
"""

import asyncio
import math
import os
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import asynccontextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, Self, TypeVar

from . import _connection
from ._attempts import attempts
from ._changes import Batch, Feed
from ._cursor import Cursor
from ._errors import error
from ._values import Parameters

__all__ = ["Connection", "changes", "connect", "retry_transaction"]

T = TypeVar("T")

# The `transaction` blocks that this task is in, or was started in.
_blocks: ContextVar[tuple["_Block", ...]] = ContextVar("tidewell.aio", default=())


class Worker:
    """Runs a blocking connection's calls in order."""

    def __init__(self, connection: _connection.Connection) -> None:
        self._connection = connection
        self._process, self._thread = os.getpid(), ThreadPoolExecutor(1, "tidewell")

    def submit(self, call: Callable[[], T]) -> Future[T]:
        if self._process != os.getpid():
            self._process, self._thread = os.getpid(), ThreadPoolExecutor(1, "tidewell")
        return self._thread.submit(call)

    async def run(self, call: Callable[[], T]) -> T:
        future = self.submit(call)
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            # The program can't know whether the statement ran, so its transaction must not commit.
            stream = self._connection._stream
            if future.running():
                stream.interrupt()
            self.submit(stream.end_interruption)
            raise

    async def finish(self, call: Callable[[], None]) -> None:
        """For a rollback or a close, which must run even if the task is cancelled."""
        await asyncio.shield(asyncio.wrap_future(self.submit(call)))


class _Block:
    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.has_ended = False
        # Held by each statement in the block, and by each block within it.
        self.turn = asyncio.Lock()


class Connection:
    """Each statement commits by itself, except in a `transaction` block. Tasks may share a connection."""

    def __init__(self, database: str, auth_token: str | None = None, **options: Any) -> None:
        self._connection = _connection.Connection(
            database, auth_token, autocommit=True, check_same_thread=False, **options
        )
        self._worker = Worker(self._connection)
        self._outside = _Block(self)
        self.row_factory: Callable[[Cursor, tuple[Any, ...]], Any] | None = None

    async def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        """The cursor has all its rows, so its fetches aren't awaited."""
        return await self._call(partial(self._cursor().execute, sql, parameters))

    async def executemany(self, sql: str, rows: Iterable[Parameters]) -> Cursor:
        return await self._call(partial(self._cursor().executemany, sql, rows))

    async def executescript(self, sql: str) -> Cursor:
        return await self._call(partial(self._cursor().executescript, sql))

    @asynccontextmanager
    async def transaction(self) -> AsyncIterator[Self]:
        """Tasks that are started in the block belong to it, and other tasks wait for its end."""
        async with self._turn():
            block, blocking = _Block(self), self._connection
            entered: list[object] = []

            def leave(kind: type[BaseException] | None) -> None:
                if entered:
                    blocking.__exit__(kind, None, None)

            kind: type[BaseException] | None = BaseException
            token = _blocks.set((*_blocks.get(), block))
            try:
                await self._worker.run(lambda: entered.append(blocking.__enter__()))
                yield self
                async with block.turn:
                    kind = None
            finally:
                block.has_ended = True
                _blocks.reset(token)
                await self._worker.finish(partial(leave, kind))

    async def close(self) -> None:
        await self._worker.finish(self._connection.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _cursor(self) -> Cursor:
        cursor = self._connection.cursor()
        cursor.row_factory = self.row_factory
        return cursor

    async def _call(self, call: Callable[[], T]) -> T:
        async with self._turn():
            return await self._worker.run(call)

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        blocks = [self._outside, *(block for block in _blocks.get() if block.connection is self)]
        async with blocks[-1].turn:
            if any(block.has_ended for block in blocks):
                raise error("TRANSACTION_CLOSED", "this task was started in a transaction that has ended")
            yield


async def retry_transaction(db: Connection, work: Callable[[Connection], Awaitable[T]]) -> T:
    """As `tidewell.retry_transaction`."""
    for attempt in attempts():
        with attempt:
            async with db.transaction():
                db._connection._watch(attempt)
                return attempt.checked(await work(db))
    raise AssertionError("the last try returns or raises")


async def changes(
    database: str,
    auth_token: str | None = None,
    *,
    cursor: str | None = None,
    tables: Sequence[str] | None = None,
    limit: int | None = None,
    timeout: float = math.inf,
) -> AsyncGenerator[Batch, None]:
    """As `tidewell.changes`."""
    feed, thread = Feed(database, auth_token, cursor, tables, limit, timeout), ThreadPoolExecutor(1, "tidewell")
    try:
        while batch := await asyncio.wrap_future(thread.submit(feed.next)):
            yield batch
    finally:
        feed.stop()
        thread.submit(feed.http.close)
        thread.shutdown(wait=False)


connect = Connection
