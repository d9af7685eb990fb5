"""Runs random programs in pyturso's copies, for the seeds from the first argument up to the second.

A lone copy is refused only by an open bug, and each push leaves the server with its rows. With two copies, a refusal changes nothing,
only a trigger that counts or logs may cause one, and no count is ever wrong. Each seed prints null, or what went wrong.
A third argument, `direct`, adds writes to what the triggers write, of which some are still refused.
"""

import json
import os
import random
import re
import sys
import tempfile
import time
import urllib.request

import turso.sync

URL, TOKEN = os.environ["DATABASE_URL"].rstrip("/"), os.environ["DATABASE_TOKEN"]
TABLES = {
    "tasks": "id TEXT PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE, name, done, cost, at",
    "lists": "id TEXT PRIMARY KEY, title, at",
    "log": "id TEXT PRIMARY KEY DEFAULT (hex(randomblob(8))), what",
    "counts": "id TEXT PRIMARY KEY, n",
    "stock": "id TEXT PRIMARY KEY, n",
    "periods": "id TEXT PRIMARY KEY, n",
}
ROWS = """INSERT INTO lists VALUES ('a', 0, NULL), ('b', 0, NULL); INSERT INTO stock VALUES ('a', 50);
    INSERT INTO tasks VALUES ('a', 'a', 0, 0, 1, NULL), ('b', 'b', 0, 0, 1, NULL); INSERT INTO counts VALUES ('a', 2)"""
NOW = "strftime('%Y-%m-%d %H:%M:%f', 'now')"
# Each item has the triggers that go together.
STAMPS = [
    [
        f"AFTER UPDATE OF done ON tasks WHEN new.done AND NOT old.done BEGIN UPDATE tasks SET at = {NOW} WHERE id = new.id"
    ],
    [f"AFTER DELETE ON tasks BEGIN UPDATE lists SET at = {NOW} WHERE id = old.list"],
    [
        f"AFTER UPDATE OF title ON lists BEGIN UPDATE lists SET at = {NOW} WHERE id = new.id"
    ],
]
OTHERS = [
    [
        "{BEFORE|AFTER} UPDATE OF name ON tasks BEGIN INSERT INTO log (what) VALUES (new.name)"
    ],
    [
        "AFTER UPDATE {OF cost|} ON tasks BEGIN INSERT INTO log (what) VALUES ({json_array|quote|trim}(new.cost / 7.0))"
    ],
    [
        "AFTER UPDATE OF done ON tasks WHEN new.done = 1 BEGIN UPDATE stock SET n = n - 1"
    ],
    [
        "{BEFORE|AFTER} INSERT ON tasks WHEN new.name = 9 BEGIN INSERT INTO log (what) VALUES ('nine')"
    ],
    [
        "AFTER INSERT ON tasks BEGIN UPDATE counts SET n = n + 1",
        "{BEFORE|AFTER} DELETE ON tasks BEGIN UPDATE counts SET n = n - 1",
    ],
    [
        "AFTER {INSERT|UPDATE} ON lists BEGIN INSERT INTO periods VALUES (datetime(), 1) ON CONFLICT DO UPDATE SET n = n + 1"
    ],
]
TASK = "INSERT INTO tasks VALUES ('{a|b|c|d}', '{a|b}', {0|1|9}, {0|1}, #, NULL)"
WRITES = [
    TASK + " ON CONFLICT DO NOTHING",
    TASK
    + " ON CONFLICT DO UPDATE SET {name = excluded.name|done = excluded.done}{|, cost = #}",
    "UPDATE tasks SET {done = 1|done = 0|name = 1|cost = # / 3.0} WHERE id {=|=|>} '{a|b|c}'",
    "DELETE FROM tasks WHERE id = '{a|b|c}'",
    "INSERT INTO lists VALUES ('{a|b|c}', {0|#}, NULL) ON CONFLICT DO UPDATE SET title = excluded.title",
    "UPDATE lists SET title = # WHERE id = '{a|b}'",
]
DIRECT_WRITES = ["INSERT INTO log (what) VALUES ('#')", "UPDATE stock SET n = n + #"]


def on_server(*requests):
    body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
    request = urllib.request.Request(
        f"{URL}/v2/pipeline", body, {"authorization": f"Bearer {TOKEN}"}
    )
    with urllib.request.urlopen(request) as answer:
        return [
            it["response"].get("result") for it in json.load(answer)["results"][:-1]
        ]


def stored():
    def plain(value):
        return int(value["value"]) if value["type"] == "integer" else value.get("value")

    reads = [
        {"type": "execute", "stmt": {"sql": f"SELECT * FROM {it} ORDER BY id"}}
        for it in TABLES
    ]
    return {
        table: [tuple(map(plain, row)) for row in result["rows"]]
        for table, result in zip(TABLES, on_server(*reads), strict=True)
    }


def is_known_refusal(error, triggers, unpushed, began):
    """Whether an open bug explains it. The copy made these writes from that second on."""
    if "has children" in error:
        # A pull turns a parent's upsert into a deletion and an insert.
        return re.search("INTO lists.*pull", unpushed)
    has_upserted = re.search("DO UPDATE SET (name|done)", unpushed)
    has_period_ended = " lists " in unpushed and int(time.time()) != began
    return ("BEFORE INSERT" in triggers and has_upserted) or (
        "periods" in triggers and has_period_ended
    )


def run(seed, folder, story):
    rng = random.Random(seed)

    def fill(template):
        chosen = re.sub(r"{(.*?)}", lambda it: rng.choice(it[1].split("|")), template)
        return re.sub("#", lambda _: str(rng.randrange(10, 10**6)), chosen)

    others = rng.sample(OTHERS, rng.choice([0, 0, 1, 2, 4]))
    triggers = [
        fill(it)
        for item in others + rng.sample(STAMPS, rng.randrange(4))
        for it in item
    ]
    script = [f"DROP TABLE IF EXISTS {it}" for it in TABLES]
    script += [f"CREATE TABLE {name} ({columns})" for name, columns in TABLES.items()]
    script += [
        ROWS,
        *(f"CREATE TRIGGER t{at} {it}; END" for at, it in enumerate(triggers)),
    ]
    on_server({"type": "sequence", "sql": ";".join(script)})
    story += triggers
    copies = [
        turso.sync.connect(
            f"{folder}/{it}.db", URL, auth_token=TOKEN, isolation_level=None
        )
        for it in range(rng.choice([1, 1, 2]))
    ]
    writes = WRITES + DIRECT_WRITES * ("direct" in sys.argv)
    for _ in range(6):
        at = rng.randrange(len(copies))
        copy, start, began = copies[at], len(story), int(time.time())
        for _ in range(rng.randrange(1, 5)):
            story.append(f"{at}: {fill(rng.choice(writes))}")
            copy.execute(story[-1][3:])
            # A pull fires the triggers of unpushed writes again, in the copy itself.
            if not others and rng.random() < 0.2:
                story.append(f"{at}: pull")
                copy.pull()
        story.append(f"{at}: push")
        before = stored()
        try:
            copy.push()
        except turso.Error as error:
            if stored() != before:
                return "a refused push changed rows"
            is_known = is_known_refusal(
                str(error), str(triggers), str(story[start:]), began
            )
            return (
                None
                if is_known or (others and len(copies) > 1)
                else f"refused, with {len(copies)}: {error}"
            )
        rows = stored()
        own = {
            it: copy.execute(f"SELECT * FROM {it} ORDER BY id").fetchall()
            for it in TABLES
        }
        if len(copies) == 1 and rows != own:
            return f"the server has {rows}, and the copy {own}"
        if "counts" in str(triggers) and rows["counts"] != [("a", len(rows["tasks"]))]:
            return f"the count is wrong in {rows}"
        if rng.random() < 0.5:
            story.append(f"{at}: pull")
            copy.pull()
    return None


for seed in range(int(sys.argv[1]), int(sys.argv[2])):
    with tempfile.TemporaryDirectory() as folder:
        story = []
        wrong = run(seed, folder, story)
    print(
        json.dumps(wrong and {"seed": seed, "wrong": wrong, "story": story}), flush=True
    )
