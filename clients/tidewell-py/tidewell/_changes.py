"""Follows a database's changed rows."""

import base64
import json
import math
import random
import socket
import sqlite3
import ssl
import threading
import time
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from http.client import HTTPException
from typing import Any
from urllib.parse import urlencode

from ._errors import CONNECTION_FAILED, code_of, error
from ._http import Http

# Shorter than most proxies let a request go unanswered.
_WAIT_MS = 25_000
# A connection that has been silent for this long is taken for lost.
_SILENCE_S_MAX = 120
_PASSING = ("OVERLOADED", "UNAVAILABLE", CONNECTION_FAILED)


@dataclass(frozen=True)
class Batch:
    """One answer of the feed. Its transactions and changes are dictionaries, as the manual shows them."""

    transactions: list[dict[str, Any]]
    # None within a transaction.
    position: int | None
    cursor: str
    # False once the batches have caught up with the database.
    more: bool


def _decode(row: dict[str, Any]) -> None:
    for name, value in row.items():
        if isinstance(value, dict):
            row[name] = base64.b64decode(value["base64"]) if value["type"] == "blob" else int(value["value"])


class Feed:
    def __init__(
        self,
        database: str,
        auth_token: str | None,
        cursor: str | None,
        tables: Sequence[str] | None,
        limit: int | None,
        timeout: float,
    ) -> None:
        if tables is not None and (isinstance(tables, str) or not tables or any(not it or "," in it for it in tables)):
            raise sqlite3.ProgrammingError("tables must be a list of one or more names, with no comma in any")
        self.http, self._timeout_s = Http(database, auth_token, _SILENCE_S_MAX), timeout
        self._query = {"tables": ",".join(tables or []), "limit": "" if limit is None else limit, "wait_ms": _WAIT_MS}
        self._cursor = cursor or ""
        self._stopped = threading.Event()
        self._has_connected = False

    def next(self) -> Batch | None:
        """Waits for a batch that moves the cursor. A read changes nothing, so it is sent again after a passing failure."""
        end = math.inf
        while not self._stopped.is_set():
            try:
                batch = self._ask()
            except sqlite3.Error as failure:
                end = min(end, time.monotonic() + self._timeout_s)
                if not self._is_passing(failure) or time.monotonic() >= end:
                    raise
                self._stopped.wait(random.uniform(0.5, 1.5))
                continue
            if batch.transactions or batch.cursor != self._cursor:
                self._cursor = batch.cursor
                return batch
            end = math.inf
        return None

    def stop(self) -> None:
        """From another thread, makes `next` give None."""
        self._stopped.set()
        self.http.interrupt()

    def _is_passing(self, failure: sqlite3.Error) -> bool:
        """An unknown host, or one that speaks no TLS, is an outage only if that address has worked before."""
        cause = failure.__cause__
        is_misaddressed = type(cause) is ssl.SSLError or (
            isinstance(cause, socket.gaierror) and cause.errno != socket.EAI_AGAIN
        )
        if isinstance(cause, ssl.SSLCertVerificationError) or (is_misaddressed and not self._has_connected):
            return False
        return code_of(failure) in _PASSING

    def _ask(self) -> Batch:
        try:
            self.http.open()
            self._has_connected = True
            status, _, body = self.http.get(f"changes?{urlencode(self._query | {'cursor': self._cursor})}")
        except (OSError, HTTPException) as failure:
            self.http.close()
            raise error(CONNECTION_FAILED, f"the feed's request failed: {failure!r}") from failure
        try:
            answer = json.loads(body)
            if status != 200:
                raise error(answer["code"], answer["message"])
            batch = Batch(answer["transactions"], answer["position"], answer["cursor"], answer["more"])
        except (ValueError, KeyError, TypeError):
            code = "SERVER_ERROR" if 300 <= status < 500 else CONNECTION_FAILED
            raise error(code, f"the answer is not Tidewell's: status {status}, {body[:200]!r}") from None
        for transaction in batch.transactions:
            for change in transaction["changes"]:
                for part in ("key", "before", "after"):
                    _decode(change.get(part, {}))
        return batch


def changes(
    database: str,
    auth_token: str | None = None,
    *,
    cursor: str | None = None,
    tables: Sequence[str] | None = None,
    limit: int | None = None,
    timeout: float = math.inf,
) -> Generator[Batch, None, None]:
    """Follows a database's changed rows from a cursor, or else from a snapshot, and waits whenever it has caught up.

    It raises an error with the code `START_AFRESH` if the cursor can't be continued: drop the copy then, and call it
    without one. `timeout` is how many seconds an outage may last before it is raised.
    """
    feed = Feed(database, auth_token, cursor, tables, limit, timeout)
    try:
        yield from iter(feed.next, None)
    finally:
        feed.http.close()
