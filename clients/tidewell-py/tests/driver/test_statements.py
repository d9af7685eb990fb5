import json
import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from datetime import date
from enum import IntEnum

import pytest

import tidewell

VALUES = [2**63 - 1, -(2**63), 2**53 + 1, 1.0, 1e16, 5e-324, float("inf"), float("-inf"), float("nan"), True, None]
VALUES += ["", "NaN", 'é\u2028\0"\\😀', '{"type":"null"}', b"", b"\xff", bytearray(b"ab"), memoryview(b"abc")]
VALUES += [
    IntEnum("Kind", "A").A,
    '}],[{"type":"',
    "}],[{",
    '{"type":"integer","value":"1"}',
    "12",
    "}",
    "a" * 2000,
    -0.0,
]

PROGRAM = [
    ("CREATE TABLE a (id INTEGER PRIMARY KEY, type UNIQUE)", ()),
    ("-- nothing", ()),
    ("INSERT INTO a (type) VALUES (?), (?)", ["x", "y"]),
    ("/* why */ REPLACE INTO a VALUES (:id, ':no' || @type) RETURNING *", {"id": 7, "type": "z", "no": 1}),
    ("INSERT INTO a (type) VALUES ('x')", ()),
    ("SELECT type FROM a LIMIT 1, 5", ()),
    ("UPDATE a SET type = type || '!' WHERE id < 3", ()),
    ("DELETE FROM a WHERE id = 9 RETURNING id", ()),
    ("SELECT 2 IS NOT DISTINCT FROM NOT 1", ()),
    ("SELECT 1; SELECT 2", ()),
    ("SELECT ?", ()),
    ("SELECT :a", {}),
    ("SELECT ?", [object()]),
    ("SELECT * FROM missing", ()),
    ("ROLLBACK", ()),
    ("SELECT count(*) FROM a", ()),
]


def test_values_come_back_as_from_a_file(db):
    for value in VALUES:
        ours, theirs = (it.execute("SELECT ?1, typeof(?1)", [value]).fetchone() for it in (db, sqlite3.connect("")))
        assert repr(ours) == repr(theirs)
    with pytest.raises(OverflowError):
        db.execute("SELECT ?", [2**63])


def test_a_program_sees_what_it_would_on_a_file(db):
    def outcome(cursor, sql, parameters):
        try:
            rows = cursor.execute(sql, parameters).fetchall()
        except sqlite3.Error as error:
            return type(error), cursor.connection.in_transaction
        return rows, cursor.description, cursor.rowcount, cursor.lastrowid or None, cursor.connection.in_transaction

    ours, theirs = db.cursor(), sqlite3.connect("").cursor()
    for step in PROGRAM:
        assert outcome(ours, *step) == outcome(theirs, *step), step


def test_rows_and_converters(place, monkeypatch):
    monkeypatch.setitem(sqlite3.converters, "DAY", lambda text: date.fromisoformat(text.decode()))
    db = tidewell.connect(*place, detect_types=tidewell.PARSE_COLNAMES)
    db.row_factory = sqlite3.Row
    row = db.execute("SELECT '2020-01-02' AS \"at [day]\", 1 AS N").fetchone()
    assert (dict(row), row["n"], row[-1]) == ({"at": date(2020, 1, 2), "N": 1}, 1, 1)


def test_executemany_is_one_request_and_commit_is_another(relay, stored):
    db = tidewell.connect(*relay.place)
    assert relay.seen == []
    assert db.executemany("INSERT INTO t VALUES (?)", ((n,) for n in range(500))).rowcount == 500
    db.commit()
    db.close()
    _, commit = relay.seen
    assert [it["stmt"]["sql"] for it in json.loads(commit)["requests"] if "stmt" in it] == ["COMMIT"]
    assert stored() == list(range(500))


def test_executemany_may_pass_a_requests_limit_and_is_still_whole(place, stored):
    db = tidewell.connect(*place, autocommit=True)
    rows = [(n, bytes(1 << 20)) for n in range(30)]
    with pytest.raises(tidewell.IntegrityError):
        db.executemany("INSERT INTO t SELECT ? WHERE length(?)", [*rows, rows[0]])
    assert stored() == []
    assert db.executemany("INSERT INTO t SELECT ? WHERE length(?)", rows).rowcount == 30
    assert len(stored()) == 30


def test_executemany_holds_back_no_row_that_the_program_takes_for_run(db, stored):
    def rows():
        yield from [(1,), (2,)]
        assert db.execute("SELECT count(*) FROM t").fetchone() == (2,)
        yield (3,)
        db.commit()
        assert stored() == [1, 2, 3]
        yield (4,)
        raise KeyError

    with pytest.raises(KeyError):
        db.executemany("INSERT INTO t VALUES (?)", rows())
    db.commit()
    assert stored() == [1, 2, 3, 4]


def test_an_iterators_block_undoes_the_rows_that_were_held_in_it(db, stored):
    def rows():
        with suppress(KeyError), db:
            yield (1,)
            assert db.in_transaction
            raise KeyError
        yield (2,)

    db.executemany("INSERT INTO t VALUES (?)", rows())
    db.commit()
    assert stored() == [2]


def test_nothing_commits_without_the_rows_that_followed_a_failed_one_in_an_iterator(db, stored, code):
    def load():
        db.executemany("INSERT INTO t VALUES (?)", iter([(1,), (1,), (2,)]))

    assert code(load) == "SQLITE_CONSTRAINT"
    assert code(db.commit) == "TRANSACTION_ABORTED"
    db.rollback()
    with db:
        db.execute("INSERT INTO t VALUES (3)")
        with suppress(tidewell.IntegrityError), db:
            load()
    assert stored() == [3]


def test_hooks_of_plain_types_and_empty_values_act_as_on_a_file(place, monkeypatch):
    monkeypatch.setitem(sqlite3.adapters, (bytes, sqlite3.PrepareProtocol), bytes.hex)
    monkeypatch.setitem(sqlite3.converters, "JSON", json.loads)
    for db in tidewell.connect(*place, detect_types=2), sqlite3.connect("", detect_types=2):
        db.row_factory = sqlite3.Row
        row = db.execute("SELECT ?, '' AS \"a [json]\"", [b"\xff"]).fetchone()
        assert isinstance(row, Sequence) and tuple(row) == ("ff", None)
        with pytest.raises(sqlite3.OperationalError, match="UTF-8"):
            db.execute("SELECT CAST(x'ff' AS TEXT)").fetchall()


def test_a_script_reports_its_error(db, stored):
    with pytest.raises(tidewell.OperationalError, match="syntax"):
        db.executescript("INSERT INTO t VALUES (1); DELETE t; INSERT INTO t VALUES (2)")
    assert stored() == [1]


def test_a_replica_shows_a_write_at_its_position(place, db):
    with db:
        db.execute("INSERT INTO t VALUES (1)")
    replica = tidewell.connect(f"{place[0]}replica/?authToken={place[1]}")
    replica.min_position = db.position
    assert replica.execute("SELECT n, tidewell_position() FROM t").fetchall() == [(1, db.position)]


def test_a_bad_address_or_token_is_named(place, code):
    for url in ["shop.db", f"{place[0]}?tls=0"]:
        with pytest.raises(tidewell.ProgrammingError, match="URL"):
            tidewell.connect(url)
    assert code(tidewell.connect(place[0], "wrong").execute, "SELECT 1").startswith("AUTH_")
    assert tidewell.connect(place[0].rstrip("/"), f" {place[1]}\n").execute("SELECT 1").fetchone() == (1,)
