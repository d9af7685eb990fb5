"""The tries of a transaction whose function runs again after a conflict."""

import sqlite3
from collections.abc import Iterator
from types import TracebackType
from typing import Protocol, Self, TypeVar

T = TypeVar("T")

# The last one takes the write lock as it begins, so it can't conflict.
TRIES = 3
TAKE_LOCK = "BEGIN EXCLUSIVE"


class _Watched(Protocol):
    attempt: "Attempt | None"


class Attempt:
    """As a `with` block, it hides an error if the function is to run again.

    It goes by what its stream has seen and not by the error, which a framework may have replaced, or a hook may have
    raised after the commit.
    """

    def __init__(self, is_last: bool) -> None:
        self.is_last = is_last
        self.conflict: sqlite3.Error | None = None
        self.may_have_committed = False
        self._stream: _Watched | None = None

    def watch(self, stream: _Watched) -> None:
        """It lasts until the stream's next transaction has ended."""
        self._stream, stream.attempt = stream, self

    def checked(self, result: T) -> T:
        """A function that has caught its conflict has lost a statement."""
        if self.conflict is not None:
            raise self.conflict
        return result

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: type[BaseException] | None, failure: BaseException | None, __: TracebackType | None) -> bool:
        if self._stream is not None and self._stream.attempt is self:
            self._stream.attempt = None
        is_conflict = isinstance(failure, Exception) and self.conflict is not None
        return is_conflict and not self.may_have_committed and not self.is_last


def attempts() -> Iterator[Attempt]:
    for number in range(1, TRIES + 1):
        yield Attempt(number == TRIES)
