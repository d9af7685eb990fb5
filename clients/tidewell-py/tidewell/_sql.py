"""The little that the driver must know of a statement. The text itself is sent as it was given."""

import re
from functools import lru_cache

_COMMENT = r"--[^\n]*|/\*.*?(?:\*/|\Z)"
_BLANK = rf"(?:[\s;\ufeff]|{_COMMENT})*+"
_VERB = re.compile(rf"{_BLANK}(\w+|.?)", re.DOTALL)
_TOKEN = re.compile(rf"""{_COMMENT}|'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|([:@$?]?[\w$\x80-\U0010ffff]+)""", re.DOTALL)
_WHOLE_ROLLBACK = re.compile(rf"{_BLANK}ROLLBACK(?:\s+TRANSACTION)?{_BLANK}", re.IGNORECASE | re.DOTALL)
_TEMPORARY = re.compile(r"\bCREATE\s+(?:TEMP(?:ORARY)?\b|[\w\s]{1,40}\btemp\.)", re.IGNORECASE)

WRITES = frozenset(["INSERT", "UPDATE", "DELETE", "REPLACE"])
_PRAGMAS_OF_TRANSACTIONS = frozenset(["USER_VERSION", "APPLICATION_ID", "DEFER_FOREIGN_KEYS"])


def _words(sql: str) -> list[str]:
    """Its keywords, bare names and parameters."""
    return [word for word in _TOKEN.findall(sql) if word]


def verb(sql: str) -> str:
    """Its first word, or the write that a `WITH` leads to. It is empty if the text holds no statement."""
    found = _VERB.match(sql)
    first = found[1].upper() if found else ""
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


def is_whole_rollback(sql: str) -> bool:
    """Any other form is left to the server, which can tell a mistake from a savepoint's name."""
    return _WHOLE_ROLLBACK.fullmatch(sql) is not None


def may_make_temporary(sql: str) -> bool:
    return _TEMPORARY.search(sql) is not None


@lru_cache(128)
def parameter_names(sql: str) -> tuple[str, ...]:
    """Each has its sigil."""
    return tuple(dict.fromkeys(word for word in _words(sql) if word[0] in ":@$?"))
