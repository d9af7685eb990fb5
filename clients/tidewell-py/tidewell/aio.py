"""The driver under asyncio: which task may use a connection, and when its transactions end."""

import asyncio
import math
import os
import sqlite3
import sys
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import asynccontextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, Self, TypeVar

from . import _connection, _sql
from ._attempts import attempts
from ._blocks import Block, Place
from ._changes import Batch, Feed
from ._cursor import Cursor
from ._errors import error
from ._values import Parameters
from ._worker import Daemon, Worker

__all__ = ["Connection", "changes", "connect", "retry_transaction"]

T = TypeVar("T")

# The `transaction` blocks that this task is in, or was started in.
_blocks: ContextVar[tuple["_Block", ...]] = ContextVar("tidewell.aio", default=())


# asyncio closes a dropped generator in a task of its own, which takes two turns of the loop for each that wraps it.
_TURNS_TO_CLOSE = 8


class _Block:
    """A `transaction` block, or all that is outside those."""

    def __init__(self, connection: "Connection", holder: Place | None = None) -> None:
        self.connection = connection
        self.process = os.getpid()
        self.has_ended = False
        # A generator shares its consumer's context, so only its frame tells its own statements from the consumer's.
        self.generator = holder if holder and holder.yields else None
        self.task = asyncio.current_task() if self.generator else None
        # Held by each statement in the block, and by each block within it.
        self.turn = asyncio.Lock()
        self.inner: _Block | None = None

    async def take_turn(self, patience_s: float) -> None:
        """A queue may be of any length, but one block may be waiting for this very call."""
        while True:
            inner = self.inner
            try:
                async with asyncio.timeout(max(patience_s, 0.1)):
                    await self.turn.acquire()
                    return
            except TimeoutError:
                if inner is not None and self.inner is inner:
                    why = "database is locked: another task has a transaction on this connection"
                    raise error("SQLITE_BUSY", why) from None


class Connection:
    """Each statement commits by itself, except in a `transaction` block. Tasks may share a connection."""

    def __init__(self, database: str, auth_token: str | None = None, **options: Any) -> None:
        self._connection = _connection.Connection(
            database, auth_token, autocommit=True, check_same_thread=False, **options
        )
        self._worker = Worker(self._connection._stream)
        self._outside = _Block(self)
        self.row_factory: Callable[[Cursor, tuple[Any, ...]], Any] | None = None

    async def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        """The cursor has all its rows, so its fetches aren't awaited."""
        return await self._call(partial(self._cursor().execute, sql, parameters), _sql.verb(sql) == "SELECT")

    async def executemany(self, sql: str, rows: Iterable[Parameters]) -> Cursor:
        return await self._call(partial(self._cursor().executemany, sql, rows))

    async def executescript(self, sql: str) -> Cursor:
        return await self._call(partial(self._cursor().executescript, sql))

    @asynccontextmanager
    async def transaction(self) -> AsyncIterator[Self]:
        """Tasks that are started in the block belong to it, and other tasks wait for its end."""
        record, blocking = Block(sys._getframe()), self._connection
        async with self._turn() as outer:
            block = outer.inner = _Block(self, record.holder)
            entered: list[Block] = []

            def enter() -> None:
                if outer is self._outside:
                    blocking._stream.rollback()
                blocking._enter(record)
                entered.append(record)

            def leave(keeps: bool) -> None:
                if entered:
                    blocking._leave(record, keeps)

            keeps = False
            _blocks.set((*_blocks.get(), block))
            try:
                await self._worker.run(enter)
                yield self
                await block.take_turn(blocking._stream.patience_s)
                block.turn.release()
                keeps = True
            finally:
                block.has_ended, outer.inner = True, None
                # This may be another context than the one that entered.
                _forget(block)
                await self._worker.finish(partial(leave, keeps))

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

    async def _call(self, call: Callable[[], T], is_query: bool = False) -> T:
        async with self._turn(is_query) as block:
            return await self._worker.run(partial(self._alone, call) if block is self._outside else call)

    def _alone(self, call: Callable[[], T]) -> T:
        """Other tasks would join a transaction that the call left open, or that a child process has inherited."""
        stream = self._connection._stream
        if stream.in_transaction:
            stream.rollback()
        try:
            result = call()
            if stream.in_transaction:
                raise sqlite3.ProgrammingError(
                    "this call has left a transaction open, so that was rolled back. Use `async with db.transaction()`"
                )
            return result
        finally:
            if stream.in_transaction:
                stream.rollback()

    async def _callers_blocks(self, is_query: bool) -> list[_Block]:
        if self._outside.process != os.getpid():
            self._outside = _Block(self)
        blocks = [self._outside]
        for block in [it for it in _blocks.get() if it.connection is self]:
            if block.generator and not block.generator.encloses(sys._getframe()):
                for _ in range(0 if block.has_ended else _TURNS_TO_CLOSE):
                    await asyncio.sleep(0)
                if block.has_ended and block.task is asyncio.current_task():
                    _forget(block)
                    continue
                if not (is_query or block.has_ended):
                    raise sqlite3.ProgrammingError(
                        "a generator has a transaction open, which it would roll back if it were dropped. So only its "
                        "own code may write. Read its rows first, or give it a connection of its own"
                    )
            blocks.append(block)
        # Each step of a generator may run in another task, as under `wait_for`.
        while (inner := blocks[-1].inner) and inner.generator and inner.generator.encloses(sys._getframe()):
            blocks.append(inner)
        return blocks

    @asynccontextmanager
    async def _turn(self, is_query: bool = False) -> AsyncIterator[_Block]:
        blocks = await self._callers_blocks(is_query)
        if any(block.process != os.getpid() for block in blocks):
            raise error("TRANSACTION_CLOSED", "this process was forked in a transaction, so open a new connection")
        await blocks[-1].take_turn(self._connection._stream.patience_s)
        try:
            if any(block.has_ended for block in blocks):
                raise error("TRANSACTION_CLOSED", "this task was started in a transaction that has ended")
            yield blocks[-1]
        finally:
            blocks[-1].turn.release()


def _forget(block: _Block) -> None:
    _blocks.set(tuple(it for it in _blocks.get() if it is not block))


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
    feed, thread = Feed(database, auth_token, cursor, tables, limit, timeout), Daemon()
    try:
        while batch := await asyncio.wrap_future(thread.submit(feed.next)):
            yield batch
    finally:
        feed.stop()
        thread.submit(feed.http.close)


connect = Connection
