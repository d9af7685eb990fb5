"""Cursors and rows. A statement's rows arrive whole, so `execute` sees any failure among them, and no fetch waits."""

import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, cycle, islice
from typing import TYPE_CHECKING, Any, Self

from ._sql import WRITES
from ._values import Json, Parameters

if TYPE_CHECKING:
    from ._connection import Connection

Converter = Callable[[bytes], Any]

_TYPED_NAME = re.compile(r"(.*?) ?\[(.*?)\]", re.DOTALL)
_TYPE_END = re.compile(r"[ (]")


class Row:
    """A row whose values can also be read by their column's name, in either case."""

    __slots__ = ("_description", "_values")

    def __init__(self, cursor: "Cursor", values: tuple[Any, ...]) -> None:
        self._description, self._values = cursor.description or (), values

    def keys(self) -> list[str]:
        return [column[0] for column in self._description]

    def __getitem__(self, key: int | slice | str) -> Any:
        if not isinstance(key, str):
            return self._values[key]
        for column, value in zip(self._description, self._values, strict=True):
            if column[0].lower() == key.lower():
                return value
        raise IndexError("No item with that key")

    def __len__(self) -> int:
        return len(self._values)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._values)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Row) and (self._description, self._values) == (other._description, other._values)

    def __hash__(self) -> int:
        return hash((self._description, self._values))


Sequence.register(Row)


def _column(column: Json, detect_types: int) -> tuple[str, Converter | None]:
    name, converter = column["name"], None
    if detect_types & sqlite3.PARSE_COLNAMES and (typed := _TYPED_NAME.match(name)):
        name, converter = typed[1], sqlite3.converters.get(typed[2].upper())
    if detect_types & sqlite3.PARSE_DECLTYPES and converter is None and column["decltype"]:
        converter = sqlite3.converters.get(_TYPE_END.split(column["decltype"])[0].upper())
    return name, converter


def _converted(value: Any, converter: Converter | None) -> Any:
    if converter is None or value is None:
        return value
    # As in `sqlite3`, which can't tell an empty value from NULL.
    if isinstance(value, str | bytes) and not value:
        return None
    return converter(value if isinstance(value, bytes) else str(value).encode())


class Cursor:
    description: tuple[tuple[Any, ...], ...] | None
    rowcount: int
    _rows: Iterator[tuple[Any, ...]]

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.row_factory = connection.row_factory
        self.arraysize = 1
        self.lastrowid: int | None = None
        self._is_closed = False
        self._reset()

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        self._reset()
        verb, result = self.connection._execute(sql, parameters)
        if verb in WRITES:
            self.rowcount = result["affected_row_count"]
        if verb in ("INSERT", "REPLACE"):
            rowid = result["last_insert_rowid"]
            self.lastrowid = int(rowid) if rowid is not None and self.rowcount else None
        if result["cols"]:
            names, converters = zip(*[_column(it, self.connection.detect_types) for it in result["cols"]], strict=True)
            self.description = tuple((name, None, None, None, None, None, None) for name in names)
            values: Iterator[Any] = chain.from_iterable(result["rows"])
            if any(converters):
                # A converter's error must not leave half a row behind.
                values = iter(list(map(_converted, values, cycle(converters))))
            self._rows = zip(*[values] * len(names), strict=True)
        return self

    def executemany(self, sql: str, rows: Iterable[Parameters]) -> Self:
        self._reset()
        self.rowcount = self.connection._execute_many(sql, rows)
        return self

    def executescript(self, sql: str) -> Self:
        self._reset()
        self.connection._execute_script(sql)
        return self

    def fetchone(self) -> Any:
        return next(self._unread(), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return list(islice(self._unread(), self.arraysize if size is None else size))

    def fetchall(self) -> list[Any]:
        return list(self._unread())

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return next(self._unread())

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def setinputsizes(self, sizes: object) -> None:
        pass

    def setoutputsize(self, size: object, column: object = None) -> None:
        pass

    def _check_open(self) -> None:
        if self._is_closed:
            raise sqlite3.ProgrammingError("Cannot operate on a closed cursor.")

    def _reset(self) -> None:
        self._check_open()
        self.description = None
        self.rowcount = -1
        self._rows = iter(())

    def _unread(self) -> Iterator[Any]:
        self._check_open()
        factory: Any = self.row_factory
        if factory is None:
            return self._rows
        # `sqlite3.Row` takes only that module's cursors.
        factory = Row if factory is sqlite3.Row else factory
        return (factory(self, row) for row in self._rows)
