"""The little that the driver must know of a statement. The text itself is sent as it was given."""

import re
import sqlite3
from collections.abc import Iterator
from functools import lru_cache

_COMMENT = r"--[^\n]*|/\*.*?(?:\*/|\Z)"
_BLANK = rf"(?:[\s;\ufeff]|{_COMMENT})*+"
_VERB = re.compile(rf"{_BLANK}(\w+|.?)", re.DOTALL)
_QUOTED = r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]"""
_TOKEN = re.compile(rf"{_COMMENT}|{_QUOTED}|([:@$?]?[\w$\x80-\U0010ffff]+)", re.DOTALL)
_SEMICOLON = re.compile(rf"{_COMMENT}|{_QUOTED}|(;)", re.DOTALL)
_NAME = rf"""["'`\[]?([-+]?\w+)["'`\]]?{_BLANK}"""
_ASSIGNMENT = re.compile(
    rf"{_BLANK}PRAGMA{_BLANK}(?:{_NAME}\.{_BLANK})?{_NAME}[=(]{_BLANK}{_NAME}", re.IGNORECASE | re.DOTALL
)
_ENDS = re.compile(r"\b(?:COMMIT|END|RELEASE)\b", re.IGNORECASE)
_WHOLE_ROLLBACK = re.compile(rf"{_BLANK}ROLLBACK(?:\s+TRANSACTION)?{_BLANK}", re.IGNORECASE | re.DOTALL)
_TEMPORARY = re.compile(r"\bCREATE\s+(?:TEMP(?:ORARY)?\b|[\w\s]{1,40}\btemp\.)", re.IGNORECASE)

WRITES = frozenset(["INSERT", "UPDATE", "DELETE", "REPLACE"])
COMMITS = frozenset(["COMMIT", "END", "RELEASE"])
_PRAGMAS_OF_TRANSACTIONS = frozenset(["USER_VERSION", "APPLICATION_ID", "DEFER_FOREIGN_KEYS"])


def _words(sql: str) -> list[str]:
    """Its keywords, bare names and parameters."""
    return [word for word in _TOKEN.findall(sql) if word]


def first_word(sql: str) -> str:
    found = _VERB.match(sql)
    return found[1].upper() if found else ""


def verb(sql: str) -> str:
    """Its first word, or the write that a `WITH` leads to. It is empty if the text holds no statement."""
    first = first_word(sql)
    if first != "WITH":
        return first
    # `REPLACE` is also a function, but these three words are reserved.
    writes = (word for word in map(str.upper, _words(sql)) if word in ("INTO", "UPDATE", "DELETE"))
    return next(writes, "SELECT").replace("INTO", "INSERT")


def stands_alone(sql: str, its_verb: str) -> bool:
    """Whether no `BEGIN` may be put before it, since SQLite would then refuse it or ignore it."""
    if its_verb == "PRAGMA":
        return _PRAGMAS_OF_TRANSACTIONS.isdisjoint(map(str.upper, _words(sql)))
    return its_verb in ("BEGIN", "COMMIT", "END", "ROLLBACK", "VACUUM")


def statements(script: str) -> Iterator[str]:
    """Together they are the script. A trigger's body is part of its statement."""
    start = 0
    for found in _SEMICOLON.finditer(script):
        if found[1] and sqlite3.complete_statement(script[start : found.end()]):
            yield script[start : found.end()]
            start = found.end()
    yield script[start:]


def split_before_begin(script: str) -> tuple[str, str]:
    """The leading statements that must precede a transaction, and the rest."""
    length = 0
    for sql in statements(script):
        if (first := first_word(sql)) and not (first in ("PRAGMA", "VACUUM") and stands_alone(sql, first)):
            break
        length += len(sql)
    return script[:length], script[length:]


def may_commit(script: str) -> bool:
    return _ENDS.search(script) is not None and any(first_word(it) in COMMITS for it in statements(script))


def settings_of_keys(script: str, is_inside: bool) -> Iterator[tuple[bool, bool]]:
    """For each `PRAGMA foreign_keys = ...`, whether it turns them on, and whether a transaction is open there."""
    for sql in statements(script) if "foreign_keys" in script.lower() else ():
        first = first_word(sql)
        if first in ("BEGIN", "COMMIT", "END") or is_whole_rollback(sql):
            is_inside = first == "BEGIN"
        elif (found := _ASSIGNMENT.match(sql)) and found[2].lower() == "foreign_keys":
            value = found[3].lower().removeprefix("+")
            yield value in ("on", "yes", "true") or (value.isdecimal() and int(value) != 0), is_inside


def is_whole_rollback(sql: str) -> bool:
    """Any other form is left to the server, which can tell a mistake from a savepoint's name."""
    return _WHOLE_ROLLBACK.fullmatch(sql) is not None


def may_make_temporary(sql: str) -> bool:
    return _TEMPORARY.search(sql) is not None


@lru_cache(128)
def parameter_names(sql: str) -> tuple[str, ...]:
    """Each has its sigil."""
    return tuple(dict.fromkeys(word for word in _words(sql) if word[0] in ":@$?"))
