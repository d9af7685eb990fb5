"""An embedded replica of libsql-experimental, SQLAlchemy's driver, fails for good after about 20 writes, or on 20 MB.

That client (libSQL 0.9.10) can't take a frame once its WAL has 4,120. Tidewell gets there at once: it pads the answer for a
commit of over six pages with up to 194 frames, and it sends a new copy's every page as frames.

- `writes`: a database of under a megabyte gets 30 commits of one 40 kB row each, through the replica.
- `first-sync`: a new replica syncs a database of 20 MB.

Now: "wal_insert_frame failed", and each later sync() and write fails too, also after the file is opened again.
Right: the replica follows the database.
`control` writes rows of 100 bytes. It needs: pip install libsql-experimental==0.0.55
"""

from lab.clients import database, need_python
from lab.clusters import series
from lab.outcome import arguments
from lab.sync import Copy, judge, url_of

a = arguments(["writes", "first-sync", "control"], ["writes", "first-sync"])
need_python("libsql_experimental", install="libsql-experimental==0.0.55")


def case(C, name):
    token = database(
        C,
        name,
        "CREATE TABLE t (id INTEGER PRIMARY KEY, v)",
        *[series(5000) + "INSERT INTO t SELECT i, randomblob(3900) FROM n"] * (name == "first-sync"),
    )

    def opened():
        return Copy("py-experimental", f"{C.root}/{name}.db", url_of(C, name), token)

    copy, writes = opened(), 0
    error = copy.tries("pull")
    while not error and writes < 30 and name != "first-sync":
        error = copy.tries(
            "sql", f"REPLACE INTO t VALUES (1, randomblob({100 if name == 'control' else 40000}))"
        )
        writes += 1
    copy.close()
    copy = opened()
    again = copy.tries("pull")
    copy.close()
    print(f"{name}: after {writes} writes: {error or 'no error'}; opened again, sync() gave {again}")
    if error or again:
        return f"{error or again} after {writes} writes"


judge(a, case, "the replica stopped", "the replica followed")
