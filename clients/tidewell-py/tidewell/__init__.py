"""Tidewell's driver. It has the interface of `sqlite3`, and shares that module's errors, adapters and converters."""

from datetime import datetime as Timestamp
from sqlite3 import (
    PARSE_COLNAMES,
    PARSE_DECLTYPES,
    Binary,
    DatabaseError,
    DataError,
    Date,
    DateFromTicks,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    Time,
    TimeFromTicks,
    TimestampFromTicks,
    Warning,
    register_adapter,
    register_converter,
)

from ._changes import Batch, changes
from ._connection import Connection, retry_transaction
from ._cursor import Cursor, Row
from ._transaction import Mode, Transaction, TransactionError, transaction
from ._version import __version__

__all__ = [
    "PARSE_COLNAMES",
    "PARSE_DECLTYPES",
    "Batch",
    "Binary",
    "Connection",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "Mode",
    "NotSupportedError",
    "OperationalError",
    "ProgrammingError",
    "Row",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Transaction",
    "TransactionError",
    "Warning",
    "__version__",
    "changes",
    "connect",
    "register_adapter",
    "register_converter",
    "retry_transaction",
    "transaction",
]

apilevel = "2.0"
paramstyle = "qmark"
threadsafety = 2
# The oldest SQLite that a server has. Asking the server would wake the database.
sqlite_version_info = (3, 55, 0)
sqlite_version = ".".join(map(str, sqlite_version_info))

connect = Connection
