"""One stream of the protocol, and what is known of its transaction.

Three rules keep a transaction whole:

- After any failure in it but an ordinary one of SQL's, nothing more is sent until the program has rolled it back.
- If that `ROLLBACK` is lost, it is sent again before anything else, so that no later statement joins the transaction.
- Only a lone `COMMIT` or query is sent again, or a refusal if no earlier request of its transaction would be lost.
"""

import random
import re
import sqlite3
import time
from collections.abc import Sequence
from contextlib import suppress
from http.client import HTTPException

from . import _sql
from ._attempts import TAKE_LOCK, Attempt
from ._errors import CONNECTION_FAILED, OUTCOME_UNKNOWN, TRANSACTION_ABORTED, code_of, error, is_conflict, is_of_sql
from ._http import Http
from ._values import Json, parse, statement, text

_REFUSALS = ("OVERLOADED", "UNAVAILABLE")
_RETRY_AFTER = re.compile(r"retry after (\d+) ms")
_ROLLBACK = b'{"type":"execute","stmt":{"sql":"ROLLBACK"}}'
_COMMIT = b'{"type":"execute","stmt":{"sql":"COMMIT"}}'
_COMMIT_AGAIN = b'{"type":"execute","stmt":{"sql":"COMMIT /* repeated */"}}'
# The pauses before each repeat of a `COMMIT`. None is begun after the earlier ones have taken `_REPEATS_S_MAX`.
_REPEAT_AFTER_S = (0.05, 0.25, 1)
_REPEATS_S_MAX = 5
_ENDED = "the transaction has ended before its commit, as in a fail-over"


def _error_of(found: Json) -> sqlite3.Error:
    return error(found["code"], found["message"], found.get("extended_code"))


def _request(statements: Sequence[bytes]) -> bytes:
    """Each statement runs only if the one before it has succeeded."""
    if len(statements) == 1:
        return b'{"type":"execute","stmt":%b}' % statements[0]
    later = [b',{"stmt":%b,"condition":{"type":"ok","step":%d}}' % (it, at) for at, it in enumerate(statements[1:])]
    return b'{"type":"batch","batch":{"steps":[{"stmt":%b}%b]}}' % (statements[0], b"".join(later))


def _results(outcome: Json) -> list[Json]:
    if outcome["type"] != "ok":
        raise _error_of(outcome["error"])
    response = outcome["response"]
    if response["type"] != "batch":
        return [response.get("result")]
    for failure in filter(None, response["result"]["step_errors"]):
        raise _error_of(failure)
    return list(response["result"]["step_results"])


class Stream:
    def __init__(self, http: Http, patience_s: float) -> None:
        self.http = http
        self.patience_s = patience_s
        # As the program sees it. A transaction that has failed lasts until it is rolled back.
        self.in_transaction = False
        self.position: int | None = None
        self.min_position: int | None = None
        self.failure: str | None = None
        # The request that failed may have committed.
        self._is_in_doubt = False
        self._baton: str | None = None
        # The last baton from outside a transaction. While the other differs, the server may have one open.
        self._idle_baton: str | None = None
        self._retry_after_s = 0.0
        self._is_interrupted = False
        # It is told what becomes of the open transaction, or of the next.
        self.attempt: Attempt | None = None

    def execute(self, statements: Sequence[bytes], *, begin: str | None = None, may_commit: bool) -> list[Json]:
        """Runs them in one request, after `begin` if that is given."""
        if begin is None:
            return self._run(_request(statements), False, may_commit)
        return self._run(_request([statement(self.opening(begin)), *statements]), True, False)[1:]

    def opening(self, begin: str) -> str:
        """The `BEGIN` to send in place of this one."""
        return TAKE_LOCK if self.attempt and self.attempt.is_last else begin

    def query(self, encoded: bytes) -> Json:
        """For one outside a transaction. A proxy may close an idle connection just as a request sets out on it."""
        was_kept = self.http.is_open
        try:
            return self.execute([encoded], may_commit=False)[0]
        except sqlite3.OperationalError as failure:
            if not (was_kept and isinstance(failure.__cause__, ConnectionError)) or self._is_interrupted:
                raise
        return self.execute([encoded], may_commit=False)[0]

    def script(self, sql: str, *, is_repeatable: bool) -> None:
        if self.attempt and _sql.may_commit(sql):
            self._end_attempt()
        self._run(b'{"type":"sequence","sql":%b}' % text(sql), False, True, is_repeatable)

    def compiles(self, sql: str) -> bool:
        try:
            self._run(b'{"type":"describe","sql":%b}' % text(sql), False, False)
        except sqlite3.Error as failure:
            return not is_of_sql(code_of(failure))
        return True

    def is_on(self, pragma: str) -> bool:
        return bool(self.execute([statement(f"PRAGMA {pragma}")], may_commit=False)[0]["rows"][0][0])

    def commit(self) -> None:
        """`COMMIT` is alone in its request, so that the server can tell what became of it if its answer is lost."""
        self._require_whole()
        baton = self._baton
        try:
            self._run(_COMMIT, False, True)
        except sqlite3.Error as failure:
            if code_of(failure) != OUTCOME_UNKNOWN or not self._repeat_commit(baton):
                raise
            self.in_transaction, self.failure = False, None

    def rollback(self) -> None:
        """Never fails. If the server can't be told now, it is told before the next statement."""
        self.in_transaction, self.failure, self.attempt = False, None, None
        with suppress(sqlite3.Error):
            self._settle()

    def fail(self, reason: str, *, is_in_doubt: bool = False) -> None:
        """Lets the open transaction, if there is one, only be rolled back."""
        if self.in_transaction and self.failure is None:
            self.failure, self._is_in_doubt = reason, is_in_doubt

    def halt(self, reason: str) -> None:
        """Fails everything until a rollback, even if the transaction has yet to begin."""
        self.in_transaction = True
        self.fail(reason)

    def interrupt(self) -> None:
        """From another thread, makes the running call fail. `end_interruption` must follow that call."""
        self._is_interrupted = True
        self.http.interrupt()

    def end_interruption(self) -> None:
        self._is_interrupted = False
        self.fail("a statement was cancelled")

    def close(self, has_temporary_objects: bool) -> None:
        """Most streams cost the server nothing, and closing those would only wake the database."""
        self.rollback()
        if has_temporary_objects and self._baton == self._idle_baton:
            with suppress(sqlite3.Error):
                self._post(b'{"type":"close"}', False)
        self.http.close()

    def leave_to_parent(self) -> None:
        """A child process goes on with the stream's settings, but without its socket and its transaction."""
        self.http.leave_to_parent()
        self._baton = self._idle_baton

    def _end_attempt(self) -> None:
        if self.attempt:
            self.attempt.may_have_committed, self.attempt = True, None

    def _require_whole(self) -> None:
        if self.failure is not None:
            code = OUTCOME_UNKNOWN if self._is_in_doubt else TRANSACTION_ABORTED
            raise error(code, f"the transaction has failed, so roll it back: {self.failure}")

    def _run(self, request: bytes, begins: bool, may_commit: bool, is_repeatable: bool = True) -> list[Json]:
        self._require_whole()
        was_inside, deadline = self.in_transaction, time.monotonic() + self.patience_s
        while True:
            is_open = None
            try:
                self._settle()
                outcome, is_open = self._post(request, may_commit)
                results = _results(outcome)
                if is_open is None:
                    raise error(OUTCOME_UNKNOWN, "the server didn't say whether a transaction is open")
                self.in_transaction = is_open
                if may_commit and was_inside and not is_open:
                    self._end_attempt()
                return results
            except BaseException as failure:
                code = code_of(failure)
                if self.attempt and isinstance(failure, sqlite3.Error) and is_conflict(failure):
                    self.attempt.conflict = failure
                elif may_commit and code in (OUTCOME_UNKNOWN, ""):
                    self._end_attempt()
                if is_of_sql(code) and is_open is not None and (is_open or not (was_inside or begins)):
                    self.in_transaction = is_open
                    raise
                self.in_transaction = was_inside or begins
                if code == OUTCOME_UNKNOWN and self.in_transaction and not may_commit:
                    # Unlike the server, the driver knows that it has sent no COMMIT.
                    self.fail(_ENDED)
                    raise error(TRANSACTION_ABORTED, f"{_ENDED}, so roll it back and run it again") from failure
                self.fail(
                    str(failure) or type(failure).__name__, is_in_doubt=may_commit and code in (OUTCOME_UNKNOWN, "")
                )
                delay_s = self._delay_s(failure)
                if was_inside or not is_repeatable or code not in _REFUSALS or time.monotonic() + delay_s > deadline:
                    raise
            time.sleep(delay_s)
            self.in_transaction, self.failure = False, None

    def _repeat_commit(self, baton: str | None) -> bool:
        """Gives whether it is known to have committed, and fails if it is known not to have."""
        deadline = time.monotonic() + _REPEATS_S_MAX
        for delay_s in _REPEAT_AFTER_S:
            if self._is_interrupted or time.monotonic() + delay_s > deadline:
                break
            time.sleep(delay_s)
            self._baton = baton
            try:
                _results(self._post(_COMMIT_AGAIN, True)[0])
                return True
            except sqlite3.Error as failure:
                if code_of(failure) == TRANSACTION_ABORTED:
                    self.failure, self._is_in_doubt = str(failure), False
                    raise
        return False

    def _delay_s(self, refusal: BaseException) -> float:
        """The message's hint is finer than `Retry-After`, and a statement's refusal has no other."""
        hint = _RETRY_AFTER.search(str(refusal))
        least_s = max(int(hint[1]) / 1000 if hint else 0.1, self._retry_after_s)
        return least_s * random.uniform(1, 1.25)

    def _settle(self) -> None:
        if self.in_transaction or self._baton == self._idle_baton:
            return
        outcome, is_open = self._post(_ROLLBACK, False)
        if is_open is not False:
            _results(outcome)
            raise error(TRANSACTION_ABORTED, "an earlier transaction could not be rolled back")

    def _post(self, request: bytes, may_commit: bool) -> tuple[Json, bool | None]:
        """Gives the request's outcome, and whether a transaction is then open, if the server says."""
        baton = b"null" if self._baton is None else text(self._baton)
        body = b'{"baton":%b,"requests":[%b,{"type":"get_autocommit"}]}' % (baton, request)
        self._retry_after_s, code = 0, CONNECTION_FAILED
        try:
            self.http.open()
            if self._is_interrupted:
                raise InterruptedError("the call was cancelled")
            code = OUTCOME_UNKNOWN if may_commit else CONNECTION_FAILED
            status, headers, data = self.http.post(body, self.min_position)
        except BaseException as failure:
            self.http.close()
            if isinstance(failure, OSError | HTTPException):
                raise error(code, f"http error: {failure!r}") from failure
            raise
        try:
            answer = parse(data)
            if status != 200:
                wait = headers.get("Retry-After", "")
                self._retry_after_s = int(wait) if wait.isdecimal() else 0
                raise _error_of(answer)
            (outcome, state), self._baton = answer["results"], answer["baton"]
        except (ValueError, KeyError, TypeError):
            # A proxy has answered, and may have passed the request on.
            raise error(code, f"http error: status {status}: {data[:200].decode(errors='replace')}") from None
        if position := headers.get("Tidewell-Position"):
            self.position = int(position)
        is_open = not state["response"]["is_autocommit"] if state["type"] == "ok" else None
        if is_open is False:
            self._idle_baton = self._baton
        return outcome, is_open
