"""Plain programs that their driver gets wrong. The argument names one, which prints what it has seen."""

import socket
import sys
from contextlib import suppress
from unittest import TestCase, mock

import libsql
import libsql_experimental
import turso_serverless
from connect import token, url

db = libsql.connect(url, auth_token=token)
HIT = "INSERT INTO hits VALUES (1)"


def replace():
    for client in db, libsql_experimental.connect(url, auth_token=token):
        for sql in (
            "REPLACE INTO hits VALUES (1)",
            f"WITH c AS (SELECT 1) {HIT}",
            f"/* why */ {HIT}",
        ):
            with TestCase().assertRaisesRegex(ValueError, "Execute BEGIN first"):
                client.execute(sql)
            client.execute("BEGIN")
            client.execute(sql)
            client.rollback()
    return "ok"


def reprinted():
    with TestCase().assertRaisesRegex(ValueError, "OFFSET"), db:
        db.execute(
            "DELETE FROM accounts WHERE id IN (SELECT id FROM accounts LIMIT 1, -1)"
        )
    with TestCase().assertRaisesRegex(ValueError, "one statement"), db:
        db.execute(f"DELETE FROM accounts; {HIT}")
    with TestCase().assertRaisesRegex(ValueError, "OFFSET"):
        db.cursor().executescript(
            "DELETE FROM accounts WHERE id IN (SELECT id FROM accounts LIMIT 1, -1)"
        )
    with TestCase().assertRaisesRegex(ValueError, "brackets"):
        db.execute("SELECT 2 IS NOT DISTINCT FROM NOT 1")
    assert db.execute("SELECT 2 IS NOT DISTINCT FROM (NOT 1)").fetchall() == [(0,)]
    return "ok"


def script_limit():
    with suppress(ValueError):
        db.cursor().executescript(
            "DELETE FROM accounts WHERE id IN (SELECT id FROM accounts LIMIT 1, 5)"
        )


def script_error():
    try:
        db.executescript("UPDATE accounts SET n = 1")
    except ValueError:
        return "failed"


def script_comparison():
    with suppress(ValueError):
        db.cursor().executescript(
            "INSERT INTO hits SELECT 1 WHERE 2 IS NOT DISTINCT FROM NOT 1"
        )


def script_typo():
    try:
        db.cursor().executescript(f"{HIT}; DELETE FROM notes WHERE; {HIT}")
    except ValueError:
        return "failed"


def rowcount():
    cursor = db.cursor()
    cursor.execute(HIT)
    return str(cursor.execute("DELETE FROM notes").rowcount)


def returning():
    first = db.execute(HIT)
    count = db.execute("DELETE FROM notes RETURNING id").rowcount
    rowid = db.execute(f"{HIT} RETURNING n").lastrowid
    db.execute(HIT)
    return f"{count} {rowid} {first.lastrowid}"


def autocommit():
    other = turso_serverless.connect(url, auth_token=token)
    other.autocommit = True
    other.execute(HIT)
    other.close()


def fetchmany():
    cursor = db.cursor()
    cursor.execute("SELECT id FROM accounts").fetchmany(100)
    return str(len(cursor.execute("SELECT id FROM accounts").fetchmany(100)))


def integer():
    for client in db, libsql_experimental.connect(url, auth_token=token):
        with TestCase().assertRaisesRegex(ValueError, "as text"):
            client.execute("SELECT ?", (2**53 + 1,)).fetchall()
        with TestCase().assertRaisesRegex(ValueError, "as text"):
            client.execute("INSERT INTO notes VALUES (?)", (2**53 + 1,))
        client.rollback()
    with db:
        db.execute("INSERT INTO notes VALUES (CAST(? AS INTEGER))", (str(2**53 + 1),))
    return "ok"


def after_a_network_error(sql):
    other = turso_serverless.connect(url, auth_token=token)
    other.execute(sql)
    with (
        suppress(turso_serverless.Error),
        mock.patch.object(socket, "create_connection", side_effect=OSError),
    ):
        other.execute("SELECT 1")
    return other


def lost_commit():
    other = after_a_network_error(HIT)
    with suppress(turso_serverless.Error):
        other.commit()
        return "committed"


def setting():
    other = after_a_network_error("PRAGMA query_only = ON")
    with suppress(turso_serverless.Error), other:
        other.execute(HIT)


print(globals()[sys.argv[1]]() or "")
