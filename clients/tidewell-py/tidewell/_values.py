"""Statements and values, to and from the protocol's JSON.

Requests are written as text, since `json.dumps` can't write infinity as the server reads it, and is slower.
"""

import json
import math
import re
import sqlite3
from binascii import a2b_base64, b2a_base64
from collections.abc import Mapping, Sequence
from json.encoder import encode_basestring
from typing import Any

from ._sql import parameter_names

Json = dict[str, Any]
Parameters = Sequence[Any] | Mapping[str, Any] | None

_NULL = b'{"type":"null"}'
_PLAIN = frozenset([int, float, str, bytes, type(None)])
# What surrounds a number or a simple text in an answer. A string can't hold these quotes unescaped.
_TAGGED = re.compile(r'\{"type":"(?:integer","value":"|text","value":|float","value":)("[^"\\]{0,999}+"|[^"}]++)"?\}')


def text(value: str) -> bytes:
    return encode_basestring(value).encode()


def _encode(value: Any) -> bytes:
    if type(value) not in _PLAIN or (type(value), sqlite3.PrepareProtocol) in sqlite3.adapters:
        value = sqlite3.adapt(value, sqlite3.PrepareProtocol, value)
    if isinstance(value, str):
        return b'{"type":"text","value":%b}' % encode_basestring(value).encode()
    if isinstance(value, int):
        if not -(2**63) <= value < 2**63:
            raise OverflowError("Python int too large to convert to SQLite INTEGER")
        return b'{"type":"integer","value":"%d"}' % value
    if value is None:
        return _NULL
    if isinstance(value, float):
        # SQLite stores NaN as NULL.
        number = float.__repr__(value).replace("inf", "1e999").encode()
        return _NULL if math.isnan(value) else b'{"type":"float","value":%b}' % number
    try:
        data = memoryview(value)
    except TypeError:
        message = f"Error binding parameter: type '{type(value).__name__}' is not supported"
        raise sqlite3.ProgrammingError(message) from None
    return b'{"type":"blob","base64":"%b"}' % b2a_base64(data if data.c_contiguous else bytes(data), newline=False)


def _named(name: str, parameters: Mapping[str, Any]) -> bytes:
    try:
        value = parameters[name if name in parameters else name[1:]]
    except KeyError:
        raise sqlite3.ProgrammingError(f"You did not supply a value for binding parameter {name}.") from None
    return b'{"name":%b,"value":%b}' % (text(name), _encode(value))


def arguments(sql: str, parameters: Parameters) -> bytes:
    """A statement's field for its arguments. As in `sqlite3`, a mapping may have keys that the statement lacks."""
    if type(parameters) is not tuple:
        if isinstance(parameters, Mapping):
            return b'"named_args":[%b]' % b",".join([_named(name, parameters) for name in parameter_names(sql)])
        if parameters is not None and not hasattr(parameters, "__getitem__"):
            raise sqlite3.ProgrammingError("parameters are of unsupported type")
    return b'"args":[%b]' % b",".join(map(_encode, () if parameters is None else parameters))


def statement(sql: str, parameters: Parameters = ()) -> bytes:
    return b'{"sql":%b,%b}' % (text(sql), arguments(sql, parameters))


def parse(answer: bytes) -> Any:
    """Each result's `rows` has its values in order, but not split into rows.

    Objects for values and lists for rows would take most of the time, so they are taken out of the text first.
    """
    flat = answer.decode().replace('}],[{"type":"', '},{"type":"')
    return json.loads("".join(_TAGGED.split(flat)), object_hook=_decode)


def _decode(found: Json) -> Any:
    """Turns an object of an answer into its value, if it is one. No other object has any of these types."""
    kind = found.get("type")
    if kind == "text":
        return found["value"]
    if kind == "integer":
        return int(found["value"])
    if kind == "float":
        return float(found["value"])
    if kind == "null":
        return None
    if kind == "blob":
        return a2b_base64(found["base64"] + "==")
    return found
