"""Django's own backend for SQLite, over Tidewell's driver."""

# Django has no annotations.
# mypy: allow-subclassing-any, disable-error-code="import-untyped,import-not-found"

import sqlite3
from collections.abc import Iterable, Mapping
from contextlib import closing
from itertools import chain
from typing import Any, Self

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import base, client, features, operations
from django.db.models import Func, functions
from django.utils.asyncio import async_unsafe

import tidewell

from .._values import Parameters
from .creation import DatabaseCreation


class Cursor(tidewell.Cursor):
    """Takes Django's `%s` and `%(name)s` for parameters."""

    def execute(self, sql: str, parameters: Parameters = None) -> Self:
        return super().execute(sql if parameters is None else _with_sqlites_marks(sql, parameters), parameters)

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> Self:
        iterator = iter(rows)
        for first in iterator:
            rest = chain([first], iterator) if iterator is rows else [first, *iterator]
            return super().executemany(_with_sqlites_marks(sql, first), rest)
        return self


def _with_sqlites_marks(sql: str, parameters: Parameters) -> str:
    names = list(parameters) if isinstance(parameters, Mapping) else None
    return str(base.SQLiteCursorWrapper.convert_query(None, sql, param_names=names))


class DatabaseFeatures(features.DatabaseFeatures):
    can_alter_table_drop_column = True
    can_return_columns_from_insert = True
    # Django 6 would ask the connection. This is what earlier versions use.
    max_query_params = 999
    supports_json_field = True
    supports_regex_backreferencing = False


class DatabaseOperations(operations.DatabaseOperations):
    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> tuple[str, ...]:
        """With `DEBUG`, Django would ask the server to quote each statement's parameters for its log."""
        with closing(sqlite3.connect(":memory:")) as local:
            return tuple(local.execute("SELECT quote(?)", (it,)).fetchone()[0] for it in params)


class DatabaseClient(client.DatabaseClient):
    def runshell(self, parameters: object) -> None:
        raise ImproperlyConfigured("The sqlite3 shell can't open a Tidewell database. Run `tidewell sql NAME`.")


class DatabaseWrapper(base.DatabaseWrapper):
    """With no `TEST` database of its own, tests run in memory, just as with Django's backend."""

    display_name = "Tidewell"
    client_class = DatabaseClient
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations

    def get_database_version(self) -> tuple[int, ...]:
        return tidewell.sqlite_version_info

    @async_unsafe  # type: ignore[untyped-decorator]
    def get_new_connection(self, conn_params: dict[str, Any]) -> Any:
        if self.is_in_memory_db():
            return super().get_new_connection({k: v for k, v in conn_params.items() if k != "request_timeout"})
        options = {name: value for name, value in conn_params.items() if name != "uri"}
        connection = tidewell.connect(auth_token=self.settings_dict["PASSWORD"], **options)
        connection._puts_off_keys = True
        # Foreign keys are on already, and saying so would cost each connection a request.
        for command in filter(str.strip, self.init_commands):
            connection.execute(command)
        return connection

    def create_cursor(self, name: str | None = None) -> Any:
        return super().create_cursor(name) if self.is_in_memory_db() else self.connection.cursor(Cursor)

    def _savepoint(self, sid: str) -> None:
        if not self.is_in_memory_db() and (begin := self.connection._begin_before_savepoint()):
            with self.wrap_database_errors:
                self.connection.execute(begin)
        super()._savepoint(sid)

    def disable_constraint_checking(self) -> bool:
        """Django would send the PRAGMA to learn whether it holds, and the driver refuses one that doesn't."""
        is_inside = not self.is_in_memory_db() and self.connection is not None and self.connection.in_transaction
        with self.wrap_database_errors:
            stay_on = is_inside and self.connection._stream.is_on("foreign_keys")
        return not stay_on and bool(super().disable_constraint_checking())

    def is_usable(self) -> bool:
        try:
            self.connection.execute("PRAGMA foreign_keys")
        except tidewell.Error:
            return False
        return True


def _hash_as_text(self: Any, compiler: Any, connection: Any, **context: Any) -> Any:
    """The server's hashes are blobs, as Turso's are."""
    if isinstance(connection, DatabaseWrapper) and not connection.is_in_memory_db():
        context["template"] = "ENCODE(%(function)s(%(expressions)s), 'hex')"
    return Func.as_sqlite(self, compiler, connection, **context)


for _hash in (functions.MD5, functions.SHA1, functions.SHA224, functions.SHA256, functions.SHA384, functions.SHA512):
    _hash.as_sqlite = _hash_as_text
