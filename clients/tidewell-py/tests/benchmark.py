"""Times the driver beside `libsql` and a file of `sqlite3`'s, in turns. The argument is Tidewell's binary."""

import os
import sqlite3
import statistics
import sys
import tempfile
import time

import libsql
from cluster import running

import tidewell

ADD = "INSERT INTO added VALUES (?, ?, ?)"
BLOB = os.urandom(8 << 20)
SCHEMA = """CREATE TABLE t (id INTEGER PRIMARY KEY, name, price); CREATE TABLE added (id, name, price);
    CREATE TABLE blobs (id INTEGER PRIMARY KEY, data); INSERT INTO blobs VALUES (1, randomblob(8388608));
    WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 100000)
    INSERT INTO t SELECT n, 'item number ' || n, n / 7.0 FROM c"""


def rows(count):
    return [(n, f"item number {n}", n / 7) for n in range(count)]


def write(db, call, *arguments):
    call(*arguments)
    db.commit()


CASES = [
    ("one read", 500, lambda db: db.execute("SELECT * FROM t WHERE id = ?", (5,)).fetchall()),
    ("three writes and a commit", 100, lambda db: write(db, lambda: [db.execute(ADD, it) for it in rows(3)])),
    ("executemany of 100", 15, lambda db: write(db, db.executemany, ADD, rows(100))),
    ("executemany of 10,000", 3, lambda db: write(db, db.executemany, ADD, rows(10_000))),
    ("read 100,000 rows", 7, lambda db: db.execute("SELECT * FROM t").fetchall()),
    ("read a blob of 8 MiB", 7, lambda db: db.execute("SELECT data FROM blobs WHERE id = 1").fetchall()),
    ("write a blob of 8 MiB", 7, lambda db: write(db, db.execute, "INSERT INTO blobs (data) VALUES (?)", (BLOB,))),
]

with running(sys.argv[1]) as cluster, tempfile.NamedTemporaryFile() as file:
    url, token = cluster.create()
    drivers = [tidewell.connect(url, token), libsql.connect(url, auth_token=token), sqlite3.connect(file.name)]
    for db in drivers[0], drivers[2]:
        db.executescript(SCHEMA)
    print("median ms (of which the client's CPU): tidewell | libsql | sqlite3")
    for name, repeats, case in CASES:
        times = [[], [], []]
        for _ in range(repeats):
            for db, taken in zip(drivers, times, strict=True):
                began, cpu = time.perf_counter(), time.process_time()
                case(db)
                taken.append((1000 * (time.perf_counter() - began), 1000 * (time.process_time() - cpu)))
        cells = ["{:.3f} ({:.3f})".format(*map(statistics.median, zip(*it, strict=True))) for it in times]
        print(name, *cells, sep=" | ", flush=True)
