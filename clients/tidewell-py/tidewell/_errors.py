"""The server's errors, as those of `sqlite3`. Each also has the server's `code`."""

import sqlite3

# The network failed, and the request committed nothing.
CONNECTION_FAILED = "CONNECTION_FAILED"
OUTCOME_UNKNOWN = "OUTCOME_UNKNOWN"
TRANSACTION_ABORTED = "TRANSACTION_ABORTED"

_CLASSES: dict[str, type[sqlite3.Error]] = {
    "SQLITE_CONSTRAINT": sqlite3.IntegrityError,
    "SQLITE_MISMATCH": sqlite3.IntegrityError,
    "SQLITE_TOOBIG": sqlite3.DataError,
    "TOO_LARGE": sqlite3.DataError,
    "ARGS_INVALID": sqlite3.ProgrammingError,
    "SQL_MANY_STATEMENTS": sqlite3.ProgrammingError,
}


def is_of_sql(code: str) -> bool:
    """Whether a file could give such an error too."""
    return code.startswith(("SQL", "ARGS_"))


def error(code: str, message: str, extended_code: str | None = None) -> sqlite3.Error:
    if code == "RESPONSE_TOO_LARGE":
        # The server means the protocol's cursors, which this driver's are not.
        message = message.replace(", or use a cursor", "")
    # Programs catch an `IntegrityError` as a duplicate.
    kind = None if code == "SQLITE_MISMATCH" and "isn't valid UTF-8" in message else _CLASSES.get(code)
    made = (kind or sqlite3.OperationalError)(message if is_of_sql(code) else f"{code}: {message}")
    name = extended_code or code
    number = getattr(sqlite3, name, sqlite3.SQLITE_ERROR)
    vars(made).update(code=code, sqlite_errorname=name, sqlite_errorcode=number)
    return made


def is_conflict(failure: sqlite3.Error) -> bool:
    return getattr(failure, "sqlite_errorname", "") == "SQLITE_BUSY_SNAPSHOT"


def code_of(failure: BaseException) -> str:
    return str(getattr(failure, "code", ""))
