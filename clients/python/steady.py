"""Steady requests with no retries, for deploy/test_upgrade.py, which describes the arguments and the output."""

import itertools
import json
import os
import sys
import time

import libsql

urls = sys.argv[1].split(",")
databases = {
    url: libsql.connect(url, auth_token=os.environ["DATABASE_TOKEN"], isolation_level=None) for url in urls
}


def write(db, event):
    db.execute("INSERT INTO t VALUES (?1, 0, randomblob(200)), (?1, 1, NULL)", (event["id"],))


def transaction(db, event):
    db.execute("BEGIN IMMEDIATE")
    event["is_open"] = True
    try:
        for half in (0, 1):
            db.execute("INSERT INTO t VALUES (?, ?, randomblob(200))", (event["id"], half))
        db.execute("COMMIT")
    finally:
        db.rollback()


def read(db, event):
    found = db.execute("SELECT count(*) FROM t WHERE id = ?", (event["id"],)).fetchall()
    assert found == [(2,)], "a commit is missing"


for number in itertools.count():
    for url, db in databases.items():
        for request in ((write, transaction)[number % 2], read):
            event = {"url": url, "id": number, "kind": request.__name__, "error": None, "is_open": False}
            began = time.monotonic()
            try:
                request(db, event)
            except Exception as error:
                event["error"] = repr(error)
            print(json.dumps({**event, "ms": 1000 * (time.monotonic() - began)}), flush=True)
            if event["error"]:
                break
        time.sleep(0.2 if len(urls) > 1 else 0.03)
