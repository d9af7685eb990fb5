"""With two connections to one embedded replica's file, one of them fails every sync() and write from then on.

Two workers of an application open the same local file, as two processes or a pool of connections do. One syncs after
a commit, and the other after the next commit. Each keeps its own count of frames. libSQL's client accepts frames that the
file already has if they are the same, but Tidewell gives the same frame numbers other pages once there is a later commit.

Now: the second worker gets "WAL frame insert conflict" from each sync() and each write, until it is opened again.
Right: both go on syncing, and see every commit.
`control` gives each worker its own file. It needs: pip install libsql==0.1.11
"""

from lab.clients import database
from lab.outcome import arguments
from lab.sync import Copy, judge, need_libsql, url_of

a = arguments(["shared", "control"], ["shared"])
need_libsql()


def case(C, name):
    token, workers = database(C, name, "CREATE TABLE t (n)"), []
    for i in 0, 1:
        workers.append(
            Copy("py-libsql", f"{C.root}/{name}{i * (name == 'control')}.db", url_of(C, name), token)
        )
        workers[-1].pull()
    for worker in workers:
        C.must(name, "INSERT INTO t VALUES (1)")
        worker.tries("pull")
    late = workers[1]
    answers = [
        late.tries("pull"),
        late.tries("sql", "INSERT INTO t VALUES (2)"),
        late.tries("pull"),
        late.tries("sql", "SELECT count(*) FROM t"),
    ]
    for worker in workers:
        worker.close()
    print(
        f"{name}: the second worker's sync, write, sync and count gave {answers}; the server has {C.must(name, 'SELECT count(*) FROM t')}"
    )
    if answers[2] or answers[3] != [[3]]:
        return answers[2] or answers[3]


judge(a, case, "the second connection no longer syncs", "both connections follow the server")
