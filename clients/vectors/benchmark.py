"""Measures vector search on a running cluster, beside libSQL in this process. docs/vectors.md has the commands.

VECTORS is a file of float32s, 384 to a vector. Its last 200 are the queries. For more rows than it holds, it is used
again with its coordinates shifted round, which gives rows of the same structure in unrelated directions.
"""

import argparse
import base64
import http.client
import itertools
import json
import statistics
import tempfile
import time
import urllib.parse
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import libsql

VECTOR_BYTES = 384 * 4
QUERIES = 200
TABLE = "CREATE TABLE t (id INTEGER PRIMARY KEY, v F32_BLOB(384))"
INDEX = "CREATE INDEX i ON t (libsql_vector_idx(v))"
PUT = "REPLACE INTO t VALUES (?, ?)"
SEARCH = "SELECT id FROM vector_top_k('i', ?, 10)"
SCAN = "SELECT id FROM t ORDER BY vector_distance_cos(v, ?) LIMIT 10"
ROWS_A_COMMIT = 100


class Vectors:
    def __init__(self, path: Path) -> None:
        self.data = path.read_bytes()
        self.count = len(self.data) // VECTOR_BYTES - QUERIES
        self.queries = [self.stored(self.count + at) for at in range(QUERIES)]

    def stored(self, at: int) -> bytes:
        return self.data[at * VECTOR_BYTES : (at + 1) * VECTOR_BYTES]

    def __getitem__(self, at: int) -> bytes:
        vector, shift = self.stored(at % self.count), at // self.count * 37 * 4 % VECTOR_BYTES
        return vector[shift:] + vector[:shift]


class Database:
    def __init__(self, folder: Path, name: str) -> None:
        cluster = json.loads((folder / "cluster.json").read_text())
        self.address = urllib.parse.urlsplit(cluster["url"]).netloc
        self.headers = {
            "Authorization": f"Bearer {cluster['admin_token']}",
            "Content-Type": "application/json",
        }
        self.name = name
        self.connection = http.client.HTTPConnection(self.address, blocksize=1 << 20)

    def call(self, method: str, path: str, body: Any = None) -> Any:
        self.connection.request(
            method, path, json.dumps(body) if isinstance(body, dict) else body, self.headers
        )
        response = self.connection.getresponse()
        answer = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{path}: {response.status} {answer!r}")
        return json.loads(answer or "null")

    def run(self, *statements: tuple[Any, ...]) -> list[int]:
        """Each is SQL and then its arguments. Gives the first column of the last."""
        requests = [
            {"type": "execute", "stmt": {"sql": sql, "args": [*map(value, args)]}}
            for sql, *args in statements
        ]
        results = self.call(
            "POST", f"/db/{self.name}/v2/pipeline", {"requests": [*requests, {"type": "close"}]}
        )
        if errors := [result for result in results["results"] if result["type"] != "ok"]:
            raise RuntimeError(errors[0])
        return [int(row[0]["value"]) for row in results["results"][-2]["response"]["result"]["rows"]]

    def put(self, rows: Iterable[tuple[int, bytes]]) -> None:
        statements = ((PUT, *row) for row in rows)
        while some := [*itertools.islice(statements, ROWS_A_COMMIT)]:
            self.run(("BEGIN IMMEDIATE",), *some, ("COMMIT",))

    def evict(self) -> None:
        self.call("POST", f"/api/v1/databases/{self.name}/suspend", {"evict": True})


def value(argument: int | bytes) -> dict[str, str]:
    if isinstance(argument, int):
        return {"type": "integer", "value": str(argument)}
    return {"type": "blob", "base64": base64.b64encode(argument).decode()}


def seconds(work: Callable[..., object], *arguments: object) -> float:
    started = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - started


def report(name: str, times: Iterable[float]) -> None:
    ordered = sorted(1000 * each for each in times)
    middle, high = statistics.median(ordered), ordered[len(ordered) * 99 // 100]
    print(f"{name}: p50 {middle:.1f} ms, p99 {high:.1f} ms, of {len(ordered)}", flush=True)


def fill(local: Any, vectors: Vectors, rows: int) -> None:
    for start in range(0, rows, ROWS_A_COMMIT):
        local.executemany(PUT, [(at, vectors[at]) for at in range(start, min(rows, start + ROWS_A_COMMIT))])
        local.commit()


def local_table(path: Path, vectors: Vectors, rows: int) -> Any:
    table = libsql.connect(str(path))
    table.executescript(f"PRAGMA synchronous = OFF; {TABLE}")
    fill(table, vectors, rows)
    return table


def load(database: Database, vectors: Vectors, rows: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "table.db"
        local_table(path, vectors, rows).close()
        with path.open("rb") as file:
            database.call("PUT", f"/api/v1/databases/{database.name}/file", file)
    print(f"{rows} rows in {database.name}, indexed in {seconds(database.run, (INDEX,)):.1f} s", flush=True)


def grow(database: Database, vectors: Vectors, rows: int) -> None:
    database.call("POST", "/api/v1/databases", {"name": database.name, "history_ms": 0})
    database.run((TABLE,), (INDEX,))
    took = seconds(database.put, ((at, vectors[at]) for at in range(rows)))
    print(f"{rows} rows in {database.name}, at {rows / took:.0f} inserts a second", flush=True)


def measure_libsql(folder: Path, vectors: Vectors, rows: int, graph_rows: int) -> None:
    def ask(local: Any, sql: str, query: bytes) -> None:
        local.execute(sql, (query,)).fetchall()

    table = local_table(folder / "table.db", vectors, rows)
    table.execute("PRAGMA cache_size = -4000000")
    ask(table, SCAN, vectors.queries[0])
    report("libSQL's scan", (seconds(ask, table, SCAN, query) for query in vectors.queries[:20]))
    graph = libsql.connect(str(folder / "graph.db"))
    graph.executescript(f"PRAGMA synchronous = OFF; PRAGMA cache_size = -4000000; {TABLE}; {INDEX}")
    print(
        f"libSQL's inserts a second, up to {graph_rows} rows: {graph_rows / seconds(fill, graph, vectors, graph_rows):.0f}"
    )
    report(
        f"libSQL's index at {graph_rows} rows",
        (seconds(ask, graph, SEARCH, query) for query in vectors.queries),
    )


def measure_quality(database: Database, vectors: Vectors, when: str) -> None:
    found = sum(
        len({*database.run((SEARCH, query))} & {*database.run((SCAN, query))}) for query in vectors.queries
    )
    [index] = database.run(("SELECT sum(pgsize) FROM dbstat WHERE name = 'i'",))
    [rows] = database.run(("SELECT count(*) FROM t",))
    print(
        f"{when}: recall {found / QUERIES / 10:.4f}, index {index / rows / VECTOR_BYTES:.1%} of the vectors",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder of `tidewell up`")
    parser.add_argument("vectors", type=Path)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--cold", type=int, default=QUERIES, help="how many cold queries")
    parser.add_argument("--graph-rows", type=int, default=3000, help="in libSQL's index, at 84 KB each")
    parser.add_argument("--grown", action="store_true", help="create the index first, as frameworks do")
    steps = ["libsql", "warm", "cold", "recall", "replace"]
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps)
    options = parser.parse_args()
    vectors, rows = Vectors(options.vectors), options.rows
    database = Database(options.cluster, f"vectors-{time.time_ns()}")

    if "libsql" in options.steps:
        with tempfile.TemporaryDirectory() as scratch:
            measure_libsql(Path(scratch), vectors, rows, options.graph_rows)
    (grow if options.grown else load)(database, vectors, rows)

    if "warm" in options.steps:
        for name in ["a query's first time", "warm"]:
            report(name, (seconds(database.run, (SEARCH, query)) for query in vectors.queries))
    if "cold" in options.steps:
        times = []
        for query in vectors.queries[: options.cold]:
            database.evict()
            times.append(seconds(database.run, (SEARCH, query)))
        report("fully cold", times)
    if "recall" in options.steps:
        measure_quality(database, vectors, "as built")
    if "replace" in options.steps:
        # Every other row gets a vector that the table lacks.
        database.run((SCAN, vectors.queries[0]), (SEARCH, vectors.queries[0]))
        changes = [(at, vectors[rows + at // 2]) for at in range(0, rows, 2)]
        print(f"replacements a second: {len(changes) / seconds(database.put, changes):.0f}")
        measure_quality(database, vectors, "with half replaced")
        added = [(rows + at, vectors[2 * rows + at]) for at in range(20_000)]
        print(f"inserts a second: {len(added) / seconds(database.put, added):.0f}")
    database.call("DELETE", f"/api/v1/databases/{database.name}?erase=true")


if __name__ == "__main__":
    main()
