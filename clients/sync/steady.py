"""Steady local copies with no retries, for deploy/test_upgrade.py, which describes the arguments and the output.

One copy of each database writes, and another must then show that write. The first argument is `libsql` or `turso`.
"""

import itertools
import json
import os
import sys
import tempfile
import time

import libsql
import turso.sync

kind, urls = sys.argv[1], sys.argv[2].split(",")
token = os.environ["DATABASE_TOKEN"]


def connect(url):
    path, url = f"{tempfile.mkdtemp()}/copy.db", url.rstrip("/")
    if kind == "turso":
        return turso.sync.connect(path, url, auth_token=token, isolation_level=None)
    db = libsql.connect(path, sync_url=url, auth_token=token, isolation_level=None)
    db.sync()
    return db


def write(copies, number):
    writer = copies[0]
    writer.execute(
        f"INSERT INTO t VALUES ({number}, 0, randomblob(200)), ({number}, 1, NULL)"
    )
    if kind == "turso":
        writer.push()


def read(copies, number):
    reader = copies[1]
    reader.pull() if kind == "turso" else reader.sync()
    found = reader.execute("SELECT count(*) FROM t WHERE id = ?", (number,)).fetchall()
    assert found == [(2,)], "a commit is missing"


databases = {url: (connect(url), connect(url)) for url in urls}
for number in itertools.count():
    for url, copies in databases.items():
        for request in (write, read):
            event = {
                "url": url,
                "id": number,
                "kind": request.__name__,
                "error": None,
                "is_open": False,
            }
            began = time.monotonic()
            try:
                request(copies, number)
            except Exception as error:  # noqa: BLE001 (every failure is a result)
                event["error"] = repr(error)
            print(
                json.dumps({**event, "ms": 1000 * (time.monotonic() - began)}),
                flush=True,
            )
            if event["error"]:
                break
        time.sleep(0.2 if len(urls) > 1 else 0.03)
