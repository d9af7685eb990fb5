"""The threads in which calls wait for the network under asyncio.

Each connection has its own. A shared pool could fill with writers that wait for the lock, and leave no thread for the
commit that would free it.
"""

import asyncio
import os
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

from ._stream import Stream

T = TypeVar("T")

_Calls = SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]


def _serve_one(calls: _Calls) -> bool:
    if (job := calls.get()) is None:
        return False
    future, call = job
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(call())
        except BaseException as failure:  # noqa: BLE001  The caller gets it.
            future.set_exception(failure)
    return True


def _serve(calls: _Calls) -> None:
    while _serve_one(calls):
        pass


class Daemon:
    """Runs calls in order, in a thread that ends with this object. Python would wait for an executor's as it exits."""

    _process: int | None = None

    def submit(self, call: Callable[[], T]) -> Future[T]:
        if self._process != os.getpid():
            self._calls: _Calls = SimpleQueue()
            threading.Thread(target=_serve, args=[self._calls], name="tidewell", daemon=True).start()
            weakref.finalize(self, self._calls.put, None).atexit = False
            self._process = os.getpid()
        future: Future[T] = Future()
        self._calls.put((future, call))
        return future


class Worker(Daemon):
    """Runs a blocking connection's calls."""

    def __init__(self, stream: Stream) -> None:
        self._stream = stream

    async def run(self, call: Callable[[], T]) -> T:
        future = self.submit(call)
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            # The program can't know whether the statement ran, so its transaction must not commit.
            if future.running():
                self._stream.interrupt()
            self.submit(self._stream.end_interruption)
            raise

    async def finish(self, call: Callable[[], None]) -> None:
        """For a rollback or a close, which must run even if the task is cancelled."""
        await asyncio.shield(asyncio.wrap_future(self.submit(call)))
