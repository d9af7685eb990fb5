"""Does what replica.js does, with Python's packages."""

import json
import os
import sys

URL, TOKEN = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]


def with_libsql():
    import libsql

    db = libsql.connect("local.db", sync_url=URL, auth_token=TOKEN)
    return db, [db.sync]


def with_turso():
    import turso.sync

    db = turso.sync.connect("local.db", remote_url=URL, auth_token=TOKEN)
    return db, [db.push, db.pull]


db = None
for line in sys.stdin:
    try:
        if db is None:
            db, steps = with_libsql() if sys.argv[1] == "libsql" else with_turso()
        if line.strip() == "sync":
            for step in steps:
                step()
            answer = []
        else:
            answer = db.execute(line).fetchall() or []
            db.commit()
    except Exception as error:  # noqa: BLE001
        answer = str(error)
    print(json.dumps(answer), flush=True)
