"""The database for tests. A database's token can't create another, so `TEST` names one that exists, and it is emptied."""

# Django has no annotations.
# mypy: allow-subclassing-any, disable-error-code="import-untyped,import-not-found"

from contextlib import closing
from typing import Any
from urllib.parse import urlsplit

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import creation

import tidewell

# A virtual table goes before its shadow tables.
_OBJECTS = """SELECT type, name FROM sqlite_schema WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*'
    ORDER BY rootpage > 0"""


class DatabaseCreation(creation.DatabaseCreation):
    _own_token: str | None = None

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        name, settings = str(self._get_test_db_name()), self.connection.settings_dict
        if self.is_in_memory_db(name):
            return name
        token = settings["TEST"].get("PASSWORD")
        # A database has several URLs, but its token opens no other database.
        if not token or token == settings["PASSWORD"] or _place(name) == _place(settings["NAME"]):
            raise ImproperlyConfigured("Tests empty their database, so TEST needs a NAME and a PASSWORD of its own.")
        self._own_token, settings["PASSWORD"] = settings["PASSWORD"], token
        if not keepdb:
            self._empty(name, asks=not autoclobber)
        return name

    def destroy_test_db(self, *arguments: Any, **options: Any) -> None:
        super().destroy_test_db(*arguments, **options)
        settings = self.connection.settings_dict
        settings["PASSWORD"] = settings["PASSWORD"] if self._own_token is None else self._own_token

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        if not self.is_in_memory_db(test_database_name):
            self._empty(test_database_name, asks=False)

    def set_as_test_mirror(self, primary_settings_dict: dict[str, Any]) -> None:
        super().set_as_test_mirror(primary_settings_dict)
        self.connection.settings_dict["PASSWORD"] = primary_settings_dict["PASSWORD"]

    def get_test_db_clone_settings(self, suffix: str) -> Any:
        if not self.connection.is_in_memory_db():
            raise ImproperlyConfigured("Tests on a Tidewell database can't run with --parallel.")
        return super().get_test_db_clone_settings(suffix)

    def _empty(self, url: str, asks: bool) -> None:
        with closing(tidewell.connect(url, self.connection.settings_dict["PASSWORD"])) as db:
            objects = db.execute(_OBJECTS).fetchall()
            if objects and asks and input(f"Type 'yes' to drop every table of the test database {url}: ") != "yes":
                raise SystemExit("Tests cancelled.")
            db.execute("PRAGMA foreign_keys = OFF")
            with db:
                for kind, name in objects:
                    escaped = name.replace('"', '""')
                    db.execute(f'DROP {kind} IF EXISTS "{escaped}"')


def _place(url: object) -> tuple[str, str]:
    parts = urlsplit(str(url))
    return parts.netloc.lower(), parts.path.rstrip("/")
