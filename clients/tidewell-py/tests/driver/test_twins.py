"""Seeded programs run on the driver and on `sqlite3`, beside a second writer. Each step must have the same outcome.

The file's side spells out what the manual states: a block or a savepoint of SQLAlchemy's sends `BEGIN`, `executemany`
is whole under autocommit, and a PRAGMA that SQLite would ignore raises. `TWIN_SEEDS` sets how many programs run.
"""

import os
import random
import sqlite3
import sys
from contextlib import closing, contextmanager, nullcontext
from itertools import count

import sqlalchemy
from cluster import for_sqlalchemy

import tidewell

SEEDS = range(int(os.environ.get("TWIN_SEEDS", "120")))
RESET = """BEGIN; DROP TABLE IF EXISTS extra; DROP TABLE IF EXISTS crew; DROP TABLE IF EXISTS ships;
    CREATE TABLE ships (id INTEGER PRIMARY KEY, n UNIQUE); CREATE TABLE crew (ship REFERENCES ships ON DELETE CASCADE);
    INSERT INTO ships VALUES (1, 1), (2, 2); INSERT INTO crew VALUES (1), (2); COMMIT"""
STATE = """SELECT id, n FROM ships UNION ALL SELECT 'crew', ship FROM crew
    UNION ALL SELECT 'table', name FROM sqlite_schema WHERE name = 'extra'"""
ADD = "INSERT INTO ships (n) VALUES (?)"
KEYS_OFF = "PRAGMA foreign_keys = OFF"
# Each # becomes a number of its own.
STATEMENTS = [
    *["INSERT INTO ships (n) VALUES (#)"] * 3,
    *["SELECT * FROM ships", "SELECT count(*) FROM crew", "PRAGMA table_info(crew)", "PRAGMA foreign_keys"],
    *[
        "UPDATE ships SET n = # WHERE id = 1",
        "DELETE FROM ships WHERE id = 1",
        "-- so\nREPLACE INTO ships VALUES (2, #)",
    ],
    *["WITH it(n) AS (VALUES (#)) INSERT INTO ships (n) SELECT n FROM it", "INSERT INTO ships (n) VALUES (#), (2)"],
    *["INSERT INTO crew VALUES (99)", "INSERT INTO ships (n) VALUES (json('{'))", "DELETE ships", "DELETE FROM extra"],
    *["CREATE TABLE extra (n)", "DROP TABLE IF EXISTS extra", KEYS_OFF, "VACUUM"],
]
OUTSIDE_BLOCKS = ["BEGIN", "BEGIN IMMEDIATE", "COMMIT", "ROLLBACK", "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a"]
SCRIPTS = ["INSERT INTO ships (n) VALUES (#); DELETE FROM crew", "CREATE TABLE extra (n); DELETE FROM ships"]
CONNECTIONS = [{}, {}, {"isolation_level": None}, {"isolation_level": "IMMEDIATE"}]
if sys.version_info >= (3, 12):
    CONNECTIONS += [{"autocommit": sqlite3.LEGACY_TRANSACTION_CONTROL}]
ENGINES = [{}, {}, {"isolation_level": "AUTOCOMMIT"}, {"pool_pre_ping": True}]


class Stop(Exception):
    pass


def generate(rng, numbers, depth, ends):
    steps = []
    for _ in range(rng.randint(1, 4) if depth else rng.randint(4, 12)):
        kinds = ["execute"] * 9 + ["many", "script", "rival", "rival"] + ["block"] * (2 - depth)
        kind, n = rng.choice(kinds + ([] if depth else ["commit", "commit", "rollback", *ends])), next(numbers)
        if kind == "block":
            steps.append((kind, (generate(rng, numbers, depth + 1, ends), rng.random() < 0.3)))
        elif kind == "many":
            steps.append((kind, [(n,), rng.choice([(2,), (object,), (n + 0.5,)]), (-n,)]))
        else:
            texts = {"execute": STATEMENTS, "script": SCRIPTS, "end": OUTSIDE_BLOCKS}.get(kind, ["#"])
            steps.append((kind.replace("end", "execute"), rng.choice(texts).replace("#", str(n))))
    return steps


class Side:
    """Runs steps on a connection, and notes each outcome with what a second connection then sees."""

    def __init__(self, db, rival):
        self.db, self.raw, self.rival, self.lines, self.depth = db, db, rival, [], 0

    def run(self, steps):
        for kind, given in steps:
            try:
                outcome = getattr(self, kind)(given) if kind != "rival" else self.overtake(given)
            except (Stop, sqlite3.Error, sqlalchemy.exc.DBAPIError) as error:
                outcome = type(error).__name__
            self.lines.append((kind, given, outcome, self.raw.in_transaction, self.rival.execute(STATE).fetchall()))

    def overtake(self, n):
        if not self.raw.in_transaction:
            self.rival.execute(ADD, [int(n)])

    def execute(self, sql):
        return self.db.execute(sql).fetchall()

    def many(self, rows):
        return self.db.executemany(ADD, rows).rowcount

    def script(self, sql):
        self.raw.executescript(sql)

    def commit(self, _):
        self.db.commit()

    def rollback(self, _):
        self.db.rollback()

    def opened(self):
        return self.db

    def block(self, given):
        with self.opened():
            self.depth += 1
            self.run(given[0])
            self.depth -= 1
            if given[1]:
                raise Stop


def refuse_what_would_be_ignored(raw, sql):
    if sql == KEYS_OFF and raw.in_transaction and raw.execute("PRAGMA foreign_keys").fetchone()[0]:
        raise sqlite3.OperationalError


class File(Side):
    def begin(self):
        if not self.db.in_transaction:
            self.db.execute("BEGIN")

    def execute(self, sql):
        refuse_what_would_be_ignored(self.db, sql)
        if self.depth and not sql.startswith(("PRAGMA", "VACUUM")):
            self.begin()
        return super().execute(sql)

    def many(self, rows):
        with (
            self.db if self.db.isolation_level is None and not (self.depth or self.db.in_transaction) else nullcontext()
        ):
            self.begin()
            return super().many(rows)

    def script(self, sql):
        if not self.depth:
            return super().script(sql)
        for it in sql.split(";"):
            self.execute(it)

    def opened(self):
        return self.savepoint() if self.depth else self.db

    @contextmanager
    def savepoint(self):
        self.execute("SAVEPOINT inner")
        try:
            yield
        except Stop:
            self.execute("ROLLBACK TO inner")
            raise
        finally:
            self.execute("RELEASE inner")


class Dialect(Side):
    def __init__(self, db, rival):
        super().__init__(db, rival)
        self.raw = db.connection.driver_connection

    def execute(self, sql):
        result = self.db.exec_driver_sql(sql)
        return result.all() if result.returns_rows else None

    def many(self, rows):
        if self.raw.isolation_level is not None:
            return self.db.exec_driver_sql(ADD, rows).rowcount

    def script(self, sql):
        # It would commit the savepoint.
        if not self.depth:
            super().script(sql)

    def run(self, steps):
        # SQLAlchemy ends no transaction that it hasn't seen begin.
        for step in steps:
            if not self.db.in_transaction():
                self.db.begin()
            super().run([step])

    def opened(self):
        return self.db.begin_nested()


class FilesDialect(Dialect):
    def execute(self, sql):
        refuse_what_would_be_ignored(self.raw, sql)
        return super().execute(sql)

    def opened(self):
        if self.raw.isolation_level is not None and not self.raw.in_transaction:
            self.raw.execute("BEGIN")
        return super().opened()


def on_file(path, **options):
    db = sqlite3.connect(path, cached_statements=0, **options)
    for setting in "journal_mode = WAL", "synchronous = OFF", "foreign_keys = ON":
        db.execute(f"PRAGMA {setting}")
    return db


def outcome(side, db, rival, steps):
    with closing(db), closing(rival):
        rival.executescript(RESET)
        running = side(db, rival)
        running.run(steps)
        db.close()
        return [*running.lines, rival.execute(STATE).fetchall()]


def test_a_connection_does_what_sqlite3s_does(place, tmp_path):
    for seed in SEEDS:
        rng, path = random.Random(seed), tmp_path / f"{seed}.db"
        options, steps = rng.choice(CONNECTIONS), generate(rng, count(10), 0, ["end"] * 2)
        ours = outcome(Side, tidewell.connect(*place, **options), tidewell.connect(*place, autocommit=True), steps)
        theirs = outcome(File, on_file(path, **options), on_file(path, isolation_level=None), steps)
        assert ours == theirs, (seed, options)


def test_the_dialect_does_what_sqlalchemys_own_does(place, tmp_path):
    for seed in SEEDS:
        rng, path = random.Random(seed), tmp_path / f"{seed}.db"
        options, steps = rng.choice(ENGINES), generate(rng, count(10), 0, [])
        own = sqlalchemy.create_engine(for_sqlalchemy(*place), **options)
        files = sqlalchemy.create_engine(f"sqlite:///{path}", creator=lambda path=path: on_file(path), **options)
        ours = outcome(Dialect, own.connect(), tidewell.connect(*place, autocommit=True), steps)
        theirs = outcome(FilesDialect, files.connect(), on_file(path, isolation_level=None), steps)
        own.dispose()
        files.dispose()
        assert ours == theirs, (seed, options)
