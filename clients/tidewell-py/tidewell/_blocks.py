"""The open `with db:` blocks of a connection, and the code that each belongs to.

`__enter__` gives `__exit__` no token, and one thread may run many requests in turn, as in a pool or an event loop. So
a block is known by frames: the one that entered it, and the one whose `with` statement holds it open. Under
asyncio it is also known by its task.
"""

import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from contextvars import ContextVar
from inspect import CO_ASYNC_GENERATOR, CO_COROUTINE, CO_GENERATOR
from itertools import islice, pairwise
from types import FrameType
from weakref import WeakSet, ref

_ENTERS = frozenset(["__enter__", "__aenter__", "enter_context", "enter_async_context"])
_YIELDS = CO_GENERATOR | CO_ASYNC_GENERATOR

# The blocks that this task has entered, or was started in.
_entered: ContextVar[WeakSet["Block"]] = ContextVar("tidewell")


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def _task() -> object | None:
    """A program that hasn't imported asyncio has no task, and is spared that import."""
    with suppress(KeyError, AttributeError, RuntimeError):
        task: object | None = sys.modules["asyncio"].current_task()
        return task
    return None


def _is_held_by_a_coroutine(entering: FrameType) -> bool:
    """A block that an asynchronous wrapper holds may be a server's, around all of its requests."""
    codes = (it.f_code for it in _stack(entering))
    past_wrappers = (it for it in codes if it.co_name != "__enter__" and not it.co_flags & CO_GENERATOR)
    return any(it.co_flags & CO_COROUTINE and it.co_name not in _ENTERS for it in islice(past_wrappers, 1))


class Place:
    """A frame as it enters a block. It keeps none of the frame's variables alive, so a dropped generator is closed."""

    def __init__(self, frame: FrameType) -> None:
        self._id, self._code, self._instruction = id(frame), frame.f_code, frame.f_lasti
        self.yields = bool(frame.f_code.co_flags & _YIELDS)
        self.can_pause = self.yields or bool(frame.f_code.co_flags & CO_COROUTINE)

    def is_in(self, frame: FrameType) -> bool:
        return id(frame) == self._id and frame.f_code is self._code

    def encloses(self, caller: FrameType) -> bool:
        """A frame that is at the same instruction again is a pool's loop, which has gone on to other work."""
        return any(self.is_in(it) and it.f_lasti != self._instruction for it in _stack(caller))


def holder(entering: FrameType) -> Place:
    """The frame that holds the block open, past any context managers that wrap it."""
    found = entering
    for frame in _stack(entering):
        if frame.f_code.co_name in _ENTERS:
            found = frame.f_back or frame
        elif not frame.f_code.co_flags & _YIELDS:
            break
    return Place(found)


class Block:
    def __init__(self, entering: FrameType) -> None:
        self.thread = threading.current_thread()
        self.entry, self.holder = Place(entering), holder(entering)
        # Why its end must raise, and store nothing.
        self.failure: str | None = None
        # A context manager may have entered it in a helper, which has returned.
        self._wrapping = [
            Place(caller)
            for called, caller in pairwise(_stack(entering))
            if called.f_code.co_name in _ENTERS and caller.f_code.co_name not in _ENTERS
        ]
        task = _task()
        # A generator runs in its consumer's task.
        self._task = None if task is None or self.holder.yields else ref(task)
        self._is_one_tasks = self._task is not None and _is_held_by_a_coroutine(entering)
        if self._is_one_tasks:
            _entered.set(WeakSet([*_entered.get(()), self]))

    def encloses(self, caller: FrameType) -> bool:
        if self._task and (task := self._task()) and task is _task():
            return True
        return any(it.encloses(caller) for it in (self.holder, *self._wrapping))

    def is_another_tasks(self) -> bool:
        """Whether the caller runs only because the block's coroutine is waiting, and wasn't started by it."""
        return self._is_one_tasks and self.thread is threading.current_thread() and self not in _entered.get(())


class Blocks:
    def __init__(self) -> None:
        # The outermost comes first.
        self.open: list[Block] = []
        # They have no part in any transaction, but their ends may still come.
        self._given_up: list[Block] = []

    def give_up(self, why: str, keep: int = 0) -> None:
        for block in self.open[keep:]:
            block.failure = why
            self._given_up.append(block)
        del self.open[keep:]

    def forget(self, block: Block) -> None:
        (self.open if block in self.open else self._given_up).remove(block)

    def ended_by(self, leaving: FrameType) -> list[Block]:
        """Those that a call of `__exit__` may be for. A `with` statement enters and leaves in one frame."""
        known = self._given_up + self.open
        if own := [it for it in known if it.entry.is_in(leaving)]:
            return own[-1:]
        others = [it for it in known if not (it.entry.can_pause or it.entry.encloses(leaving))] or known
        return others[-1:] if others and others[-1].holder.encloses(leaving) else others
