"""Does what replica.js does, with Python's packages. The kind `offline` is libSQL's, with a timer.
`autocommit` is libSQL's too, and begins no transaction by itself.

A line may also be `script` and several statements, `hold` and a query whose cursor stays open
until `release`, or `run` and a statement that no commit follows.
"""

import json
import os
import sys

URL, TOKEN = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]
# The timer would log a checkpoint that met a reader among the answers.
os.environ["RUST_LOG"] = "off"


def with_libsql():
    if sys.argv[1] == "experimental":
        import libsql_experimental as libsql
    else:
        import libsql

    options = {
        "offline": {"offline": True, "sync_interval": 0.05},
        "autocommit": {"isolation_level": None},
    }.get(sys.argv[1], {})
    db = libsql.connect("local.db", sync_url=URL, auth_token=TOKEN, **options)
    return db, {"sync": [db.sync], "pull": [db.sync]}


def with_turso():
    import turso.sync

    db = turso.sync.connect("local.db", remote_url=URL, auth_token=TOKEN)
    return db, {"sync": [db.push, db.pull], "pull": [db.pull], "push": [db.push]}


db = cursor = None
for line in sys.stdin:
    try:
        if db is None:
            db, steps = with_turso() if sys.argv[1] == "turso" else with_libsql()
        if line.strip() in steps:
            for step in steps[line.strip()]:
                step()
            answer = []
        elif line.startswith("script "):
            db.executescript(line.removeprefix("script "))
            answer = []
        elif line.startswith("run "):
            db.execute(line.removeprefix("run "))
            answer = []
        elif line.strip() == "release":
            answer = cursor.fetchall()
        elif line.startswith("hold "):
            cursor = db.execute(line.removeprefix("hold "))
            answer = [cursor.fetchone()]
        else:
            answer = db.execute(line).fetchall() or []
            db.commit()
    except Exception as error:  # noqa: BLE001
        answer = str(error)
    print(json.dumps(answer), flush=True)
