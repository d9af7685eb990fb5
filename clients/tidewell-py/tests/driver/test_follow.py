"""The manual's query for DuckDB, over the files of `tidewell follow`."""

import os
import subprocess
from contextlib import closing
from pathlib import Path

import duckdb

import tidewell


def test_duckdb_answers_for_all_tenants(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    url, token = cluster.described["url"], cluster.call("teams", {"name": "duck"})["token"]
    cluster.call("groups?team=duck", {"name": "tenants"})
    manual = (Path(__file__).parents[4] / "docs/changes.md").read_text()
    command = next(line for line in manual.splitlines() if line.startswith("tidewell follow")).split()[1:]

    def run(name, script):
        with closing(tidewell.connect(f"{url}/db/{name}/", token)) as db:
            db.executescript(script)

    def totals():
        variables = {"TIDEWELL_URL": url, "TIDEWELL_TOKEN": token}
        subprocess.run([os.environ["TIDEWELL_BINARY"], *command, "--once"], env=variables, check=True)
        return duckdb.connect().execute(manual.split("```sql\n")[1].split("```")[0]).fetchall()

    for name in ("a", "b", "c"):
        cluster.call("databases", {"name": f"{name}.duck", "group": "tenants", "row_changes": True})
        run(name, "CREATE TABLE orders (id INTEGER PRIMARY KEY, total); INSERT INTO orders VALUES (1, 10), (2, 20)")
    assert totals() == [("a", 30), ("b", 30), ("c", 30)]
    run("a", "UPDATE orders SET total = 11 WHERE id = 1; DELETE FROM orders WHERE id = 2")
    run("b", "DROP TABLE orders; CREATE TABLE orders (total); INSERT INTO orders VALUES (5)")
    cluster.call("databases/c.duck/rename", {"name": "d"})
    assert totals() == [("a", 11), ("b", 5), ("d", 30)]
