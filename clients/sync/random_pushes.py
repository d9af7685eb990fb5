"""Runs random programs in copies of Turso's sync, for the seeds from the first argument up to the second.

Even seeds use pyturso, and odd ones @tursodatabase/sync. Stock SQLite runs each push's statements as an ordinary client would.
A push must leave the server with SQLite's rows, or be refused and change nothing. Only an upsert, a REPLACE, a direct write
to what a trigger writes, or an orphan may be refused.
Seeds from 1000 on write bills, which have UNIQUE columns, and use their keys again.
"""

import random
import re
import sqlite3
from contextlib import ExitStack

from copies import CLIENTS, Copy, fill, on_server, run_seeds, stored

TABLES = {
    "tasks": "id TEXT PRIMARY KEY, list REFERENCES lists {ON DELETE CASCADE|ON DELETE NO ACTION}, name, done, at, slug, version",
    "lists": "id TEXT PRIMARY KEY, title, n",
    "bills": "id TEXT PRIMARY KEY, number UNIQUE, code TEXT COLLATE NOCASE UNIQUE, amount",
    "log": "id INTEGER PRIMARY KEY, what",
    "other": "n",
}
ROWS = """INSERT INTO bills VALUES ('0a', '01', '0x', 1), ('0b', '02', '0y', 2), ('1a', '11', '1x', 3);
    INSERT INTO lists VALUES ('0p', 0, 1), ('0q', 0, 0), ('1p', 0, 1), ('1q', 0, 0);
    INSERT INTO tasks VALUES ('0a', '0p', 'first', 0, NULL, NULL, 0), ('1a', '1p', 'first', 0, NULL, NULL, 0)"""
QUERIES = [
    "SELECT id, list, name, done, at NOTNULL, slug, version FROM tasks ORDER BY id",
    "SELECT * FROM lists ORDER BY id",
    "SELECT * FROM bills ORDER BY id",
    "SELECT what FROM log ORDER BY what",
]
SEARCH = "SELECT tasks.id FROM search('word*') JOIN tasks ON tasks.rowid = search.rowid ORDER BY 1"
FORGET = (
    "INSERT INTO search (search, rowid, name) VALUES ('delete', old.rowid, old.name)"
)
INDEX = "INSERT INTO search (rowid, name) VALUES (new.rowid, new.name)"
# Each item has the triggers that go together.
TRIGGERS = [
    [
        "AFTER UPDATE OF name ON tasks BEGIN UPDATE tasks SET at = datetime() WHERE id = new.id"
    ],
    [
        "AFTER UPDATE OF name ON tasks BEGIN UPDATE tasks SET version = version + 1 WHERE id = new.id"
    ],
    [
        "AFTER INSERT ON tasks BEGIN UPDATE tasks SET slug = upper(new.name) WHERE id = new.id"
    ],
    [
        "AFTER INSERT ON tasks BEGIN UPDATE lists SET n = n + 1 WHERE id = new.list",
        "{BEFORE|AFTER} DELETE ON tasks BEGIN UPDATE lists SET n = n - 1 WHERE id = old.list",
    ],
    [
        "AFTER INSERT ON tasks BEGIN INSERT INTO log (what) VALUES ('new ' || new.id)",
        "{BEFORE|AFTER} UPDATE OF name ON tasks BEGIN INSERT INTO log (what) VALUES (old.name || new.name)",
    ],
    [
        "AFTER UPDATE OF done ON tasks WHEN new.done > old.done BEGIN INSERT INTO log (what) VALUES (new.id)"
    ],
    ["AFTER DELETE ON lists BEGIN INSERT INTO log (what) SELECT 'gone ' || old.id"],
    ["BEFORE DELETE ON lists BEGIN DELETE FROM tasks WHERE list = old.id"],
    [
        f"AFTER INSERT ON tasks BEGIN {INDEX}",
        f"AFTER DELETE ON tasks BEGIN {FORGET}",
        f"AFTER UPDATE OF name ON tasks BEGIN {FORGET}; {INDEX}",
    ],
]
# `@` stands for the copy's number, so that each has rows of its own, and `#` for a new number.
INSERT = "INSERT INTO tasks (id, list, name, done, version)"
WRITES = [
    f"{INSERT} SELECT '@#', id, 'word#', 0, 0 FROM lists WHERE id = '@{{p|q}}'",
    f"{INSERT} SELECT '@#' || id, id, 'word#', 0, 0 FROM lists WHERE id LIKE '@%'",
    f"{INSERT} SELECT id, list, 'word#', 0, 0 FROM tasks WHERE id = '@a' ON CONFLICT DO UPDATE SET name = excluded.name",
    "UPDATE tasks SET {name = 'word#'|name = name || 'x'|done = 1|done = 0} WHERE id {= '@a'|LIKE '@%'}",
    "UPDATE tasks SET name = 'word#' WHERE id = (SELECT min(id) FROM tasks WHERE id LIKE '@%')",
    "DELETE FROM tasks WHERE id = (SELECT min(id) FROM tasks WHERE id LIKE '@%')",
    "UPDATE lists SET title = # WHERE id = '@{p|q}'",
]
RARE_WRITES = [
    "DELETE FROM lists WHERE id = '@q'",
    "INSERT INTO lists VALUES ('@p', #, 0) ON CONFLICT DO UPDATE SET title = excluded.title",
    "UPDATE lists SET n = # WHERE id = '@p'",
    "INSERT INTO log VALUES (-#, 'mine')",
]
BILLS_FROM_SEED = 1000
BILLS_TRIGGERS = [
    [
        "{BEFORE|AFTER} DELETE ON bills BEGIN INSERT INTO log (what) VALUES (-old.amount)"
    ],
    ["AFTER INSERT ON bills BEGIN INSERT INTO log (what) VALUES (new.amount)"],
    ["AFTER UPDATE OF amount ON bills BEGIN UPDATE lists SET n = n + new.amount"],
    [
        "{BEFORE|AFTER} INSERT ON bills BEGIN INSERT INTO log (what) SELECT count(*) FROM bills"
    ],
]
BILLS_WRITES = [
    "REPLACE INTO bills VALUES ('@{a|#|#}', '@{1|2|#}', '@{x|X|y|#|#}', #)",
    "UPDATE bills SET number = '@#' WHERE id = '@a'",
    "INSERT INTO bills VALUES ('@#', '@#', '@#', #)",
    "UPDATE bills SET amount = # WHERE id LIKE '@%'",
    "DELETE FROM bills WHERE id = (SELECT min(id) FROM bills WHERE id LIKE '@%')",
]
MAY_BE_REFUSED = "ON CONFLICT|REPLACE|SET n = |INTO log"


def run(seed: int, stack: ExitStack, story: list[str]) -> str:
    rng = random.Random(seed)
    has_bills = seed >= BILLS_FROM_SEED
    if has_bills:
        items = rng.sample(BILLS_TRIGGERS, rng.randint(1, 2))
    else:
        items = rng.sample(TRIGGERS, rng.randint(1, 4))
    triggers = [fill(rng, it) for item in items for it in item]
    story += triggers
    script = [f"DROP TABLE IF EXISTS {it}" for it in [*TABLES, "search"]]
    script += [
        f"CREATE TABLE {name} ({fill(rng, columns)})"
        for name, columns in TABLES.items()
    ]
    script += [
        ROWS,
        *(f"CREATE TRIGGER t{at} {it}; END" for at, it in enumerate(triggers)),
    ]
    queries = QUERIES
    if any(INDEX in it for it in triggers):
        script += ["CREATE VIRTUAL TABLE search USING fts5(name, content=tasks)"]
        script += ["INSERT INTO search (search) VALUES ('rebuild')"]
        queries = [*QUERIES, SEARCH]
    on_server({"type": "sequence", "sql": ";".join(script)})
    model = sqlite3.connect(":memory:", isolation_level=None)
    model.executescript(";".join(["PRAGMA foreign_keys = ON", *script]))
    copies = [Copy(CLIENTS[seed % 2], stack) for _ in range(rng.choice([1, 2]))]

    def due() -> list:
        return [list(map(list, model.execute(it))) for it in queries]

    def pull(at: int) -> None:
        story.append(f"{at}: pull")
        on_server({"type": "sequence", "sql": "INSERT INTO other VALUES (1)"})
        copies[at].do("pull")

    for _ in range(5):
        at = rng.randrange(len(copies))
        copy, ends_in_a_deletion = copies[at], False
        for _ in range(rng.randrange(1, 5)):
            writes = RARE_WRITES if rng.random() < 0.1 else WRITES
            sql = fill(rng, rng.choice(BILLS_WRITES if has_bills else writes))
            sql = sql.replace("@", str(at))
            story.append(f"{at}: {sql}")
            copy.do(sql)
            copy.unpushed.append(sql)
            # Until a push and a pull, the copy still has the children, which later statements would reach.
            ends_in_a_deletion = sql.startswith("DELETE FROM lists")
            if ends_in_a_deletion:
                break
            if rng.random() < 0.15:
                pull(at)
        story.append(f"{at}: push")
        error = copy.ask("push")
        if error:
            assert stored(queries) == due(), "a refused push changed rows"
            if "FOREIGN KEY" in error:
                assert ends_in_a_deletion and "NO ACTION" in str(script), error
            else:
                assert "nothing of this push was stored" in error, error
                assert re.search(MAY_BE_REFUSED, str(copy.unpushed)), error
            return "refused"
        model.executescript(";".join(copy.unpushed))
        copy.unpushed.clear()
        assert stored(queries) == due(), (
            f"the server has {stored(queries)}, and SQLite {due()}"
        )
        if ends_in_a_deletion or rng.random() < 0.5:
            pull(at)
            assert list(map(copy.ask, QUERIES)) == due()[: len(QUERIES)], (
                "the copy has other rows"
            )
    return "stored"


run_seeds(run)
