"""The open `with db:` blocks of a connection, and the code that each belongs to.

`__enter__` gives `__exit__` no token, and one thread may run many requests in turn, as in a pool or an event loop. So
a block is known by frames: the one that entered it, and the one whose `with` statement holds it open.
"""

import threading
from collections.abc import Iterator
from inspect import CO_ASYNC_GENERATOR, CO_COROUTINE, CO_GENERATOR
from types import FrameType

_ENTERS = frozenset(["__enter__", "__aenter__", "enter_context", "enter_async_context"])
_YIELDS = CO_GENERATOR | CO_ASYNC_GENERATOR


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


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
