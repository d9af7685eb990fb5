"""The rows of one `executemany`, which are sent in batches."""

import sqlite3
from collections.abc import Callable, Iterable

from ._values import Json, Parameters, arguments, text

# Far below a request's limits of 32 MiB and two million objects.
_BATCH_BYTES_MAX = 8 << 20


class Many:
    """The program takes a row for run once its iterator is asked for the next. So `flush` precedes whatever it does."""

    def __init__(self, sql: str, send: Callable[[list[bytes]], list[Json]]) -> None:
        self._sql, self._send = sql, send
        self._held: list[bytes] = []
        self._changed = self._taken = 0
        self._failure: BaseException | None = None
        # A row has failed, and later ones may have been taken from the iterator.
        self.has_skipped = False

    @property
    def holds_rows(self) -> bool:
        return bool(self._held)

    def run(self, rows: Iterable[Parameters]) -> int:
        """Gives the count of changed rows."""
        encoded_sql, size = text(self._sql), 0
        try:
            for row in rows:
                self._taken += 1
                encoded = b'{"sql":%b,"want_rows":false,%b}' % (encoded_sql, arguments(self._sql, row))
                size += len(encoded)
                if size > _BATCH_BYTES_MAX or self._failure:
                    self.flush()
                    size = len(encoded)
                self._held.append(encoded)
        finally:
            self.flush()
        return self._changed

    def flush(self) -> None:
        """A failure is raised each time, since the iterator may have caught it."""
        if self._failure:
            raise self._failure
        batch, self._held = self._held, []
        try:
            if batch:
                self._changed += sum(result["affected_row_count"] for result in self._send(batch))
        except BaseException as failure:
            self._failure, self.has_skipped = failure, isinstance(failure, sqlite3.Error) and self._taken > 1
            raise
