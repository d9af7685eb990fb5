"""After checkpoint(), a partial copy of @tursodatabase/sync fails every pull that finds a commit.

Turso advises checkpoint() to keep the WAL small. A partial copy pulls a commit, checkpoints, and then pulls two more.

Now: both pulls fail with "I/O error (pread): unexpected end of file", until the copy is opened again. pyturso 0.8.4 doesn't.
Right: they bring the commits.
`control` leaves the checkpoint out. It needs: npm install @tursodatabase/sync@0.7.2
"""

from lab.clients import database, need_node
from lab.outcome import arguments
from lab.sync import Copy, judge, url_of

a = arguments(["checkpoint", "control"], ["checkpoint"], modules=".")
folder = need_node(a.modules, "@tursodatabase/sync@0.7.2")


def case(C, name):
    token = database(C, name, "CREATE TABLE t (n)")
    copy = Copy(
        "js-turso",
        f"{C.root}/{name}.db",
        url_of(C, name),
        token,
        folder,
        partialSyncExperimental={"bootstrapStrategy": {"kind": "prefix", "length": 128 << 10}},
    )
    copy.pull()
    C.must(name, "INSERT INTO t VALUES (1)")
    copy.pull()
    if name == "checkpoint":
        copy.ask("checkpoint")
    for _ in range(2):
        C.must(name, "INSERT INTO t VALUES (1)")
        pulled = copy.tries("pull")
    rows = copy.tries("sql", "SELECT count(*) FROM t")
    copy.close()
    print(f"{name}: the last pull gave {pulled}; the copy counts {rows}")
    if rows != [[3]]:
        return pulled


judge(a, case, "the partial copy no longer pulls", "the partial copy pulled")
