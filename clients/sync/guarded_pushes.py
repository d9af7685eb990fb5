"""Runs random programs in two copies of Turso's sync, beside triggers that raise, changes of keys and migrations.

Even seeds use pyturso, and odd ones @tursodatabase/sync. A push must leave the rows that stock SQLite leaves by the same
statements, or be refused and change nothing. Each statement names one row and gives new values, so it reads nothing in
which its copy lags. A push of plain inserts and updates may be refused only by a guard, or for an orphan.
"""

import random
import re
import sqlite3
from contextlib import ExitStack

from copies import CLIENTS, Copy, fill, on_server, run_seeds, stored

SCHEMA = """DROP TABLE IF EXISTS pages; DROP TABLE IF EXISTS docs; DROP TABLE IF EXISTS folders; DROP TABLE IF EXISTS log;
    CREATE TABLE IF NOT EXISTS other (n); CREATE TABLE log (what);
    CREATE TABLE folders (id TEXT PRIMARY KEY, name);
    CREATE TABLE docs (id TEXT PRIMARY KEY, folder REFERENCES folders ON DELETE {CASCADE|SET NULL} ON UPDATE CASCADE,
        version, is_gone DEFAULT 0, body);
    CREATE TABLE pages (id TEXT PRIMARY KEY, doc REFERENCES docs ON DELETE CASCADE);
    INSERT INTO folders VALUES ('0p', 0), ('0q', 0), ('0e', 0), ('1p', 0), ('1q', 0), ('1e', 0), ('s', 0);
    INSERT INTO docs (id, folder, version, body) VALUES ('0a', '0p', #, #), ('0b', '0q', #, #), ('0k', 's', #, #),
        ('1a', '1p', #, #), ('1b', '1q', #, #), ('1k', 's', #, #), ('s', 's', #, #);
    INSERT INTO pages VALUES ('0', '0a'), ('1', '1a')"""
TABLES = ["folders", "docs", "pages", "log"]
RAISE = "BEGIN SELECT RAISE({IGNORE|IGNORE|ABORT, 'guarded'})"
TRIGGERS = [
    f"BEFORE UPDATE ON docs WHEN new.version < old.version {RAISE}",
    f"BEFORE INSERT ON docs WHEN new.version % 3 = 0 {RAISE}",
    f"BEFORE INSERT ON docs WHEN new.version < (SELECT version FROM docs WHERE id = new.id) {RAISE}",
    f"BEFORE DELETE ON {{docs|folders}} WHEN old.id LIKE '%{{a|b|p|q}}' {RAISE}",
    f"BEFORE UPDATE OF id ON docs {RAISE}",
    "BEFORE DELETE ON docs WHEN old.id LIKE '%b' BEGIN UPDATE docs SET is_gone = 1 WHERE id = old.id; SELECT RAISE(IGNORE)",
    "{BEFORE|AFTER} {INSERT|UPDATE|UPDATE OF body} ON docs BEGIN INSERT INTO log VALUES (new.id || ' ' || new.body)",
    "{BEFORE|AFTER} DELETE ON folders BEGIN INSERT INTO log SELECT count(*) FROM docs",
    "AFTER DELETE ON {docs|pages} BEGIN INSERT INTO log VALUES (old.id)",
]
# `@` stands for the copy's number. Both copies write the document `s`.
INTO = "INTO docs (id, folder, version, body) VALUES"
SAVE = "ON CONFLICT (id) DO UPDATE SET folder = excluded.folder, version = excluded.version, body = excluded.body"
PLAIN = [
    f"INSERT {INTO} ('@#', '{{@p|@q|s}}', #, #)",
    "UPDATE docs SET {version = #|body = #|folder = 's'} WHERE id = '{@a|@b|s}'",
    "UPDATE folders SET name = # WHERE id = '{@p|s}'",
]
OTHERS = [
    f"INSERT {INTO} ('{{@a|@b|s}}', 's', #, #) {SAVE}",
    f"INSERT {INTO} ('{{@a|@b|s}}', 's', #, #) {SAVE}",
    f"REPLACE {INTO} ('@{{a|b|#}}', 's', #, #)",
    "DELETE FROM docs WHERE id = '@{a|b}'",
    "DELETE FROM folders WHERE id = '@{p|q}'",
    "UPDATE {docs SET id = '@#' WHERE id = '@k'|folders SET id = '@#' WHERE id = '@e'|folders SET id = '@#' WHERE id = '@q'}",
]
SERVERS = [
    "UPDATE docs SET version = max(version, #) WHERE id = '{0a|0b|1a|1b|s}'",
    "ALTER TABLE docs ADD NEW {|DEFAULT 5}; UPDATE docs SET NEW = #",
]
QUERIES = [f"SELECT * FROM {table} ORDER BY 1" for table in TABLES]


def run(seed: int, stack: ExitStack, story: list[str]) -> str:
    rng = random.Random(seed)
    model = sqlite3.connect(":memory:", isolation_level=None)
    model.execute("PRAGMA foreign_keys = ON")

    def on_both(script: str) -> None:
        story.append(script)
        on_server({"type": "sequence", "sql": script})
        model.executescript(script)

    def due() -> list:
        return [list(map(list, model.execute(it))) for it in QUERIES]

    def pull(at: int) -> bool:
        story.append(f"{at}: pull")
        on_server({"type": "sequence", "sql": "INSERT INTO other VALUES (1)"})
        return not copies[at].ask("pull")

    def write(at: int) -> None:
        copy, is_plain = copies[at], rng.random() < 0.5
        sql = fill(rng, rng.choice(PLAIN if is_plain else OTHERS)).replace("@", str(at))
        before = list(map(copy.ask, QUERIES))
        if not copy.ask(sql) and list(map(copy.ask, QUERIES)) != before:
            story.append(f"{at}: {sql}")
            copy.unpushed.append(sql)

    def push(at: int) -> bool:
        story.append(f"{at}: push")
        statements, error = copies[at].unpushed, copies[at].ask("push")
        if error:
            is_plain = not re.search("CONFLICT|REPLACE|DELETE|SET id", str(statements))
            assert not is_plain or re.search("guarded|FOREIGN KEY", error), error
        else:
            try:
                model.executescript(
                    ";".join(
                        ["BEGIN; PRAGMA defer_foreign_keys = ON", *statements, "COMMIT"]
                    )
                )
            except sqlite3.IntegrityError as refusal:
                raise AssertionError(f"SQLite refuses that: {refusal}") from refusal
        statements.clear()
        assert stored(QUERIES) == due(), (
            f"the server has {stored(QUERIES)}, and SQLite {due()}"
        )
        return not error

    triggers = [
        f"CREATE TRIGGER t{at} {it}; END"
        for at, it in enumerate(rng.sample(TRIGGERS, rng.randint(0, 3)))
    ]
    on_both(fill(rng, ";".join([SCHEMA, *triggers])))
    copies = [Copy(CLIENTS[seed % 2], stack) for _ in range(2)]
    for copy in copies:
        copy.do("pull")
    for step in range(14):
        at, choice = rng.randrange(2), rng.random()
        if choice < 0.55:
            write(at)
        elif choice < 0.7:
            on_both(fill(rng, rng.choice(SERVERS)).replace("NEW", f"c{step}"))
        else:
            # One client's pull drops an unpushed change of a key.
            pushes = choice < 0.85 or "SET id" in str(copies[at].unpushed)
            if pushes and not push(at) or not pull(at):
                return "refused"
    return "stored" if all([push(0), push(1)]) else "refused"


run_seeds(run)
