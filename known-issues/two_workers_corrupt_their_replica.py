"""Two workers that share an embedded replica's file leave it with parts of transactions for good, and sync() succeeds.

Transfers keep the sum of 200 accounts at 0. One worker has synced through 150 of them, and the other hasn't. The late worker now
syncs. It is sent the pages of an earlier generation's end, and writes them over the newer ones. While its next answer is on its
way, the first worker syncs one more commit. That is all it takes: a proxy only delays one answer, to fix the order.

Now: the late worker fails with a conflict. The first worker's sync() succeeds, and so does that of any later process, but the
file's sum is not 0, and no later sync repairs it. A generation is only 64 commits, so workers that poll meet this often.
Right: after a sync() that succeeds, the file has the server's rows.
`control` gives each worker its own file. It needs: pip install libsql==0.1.11
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab.clients import database
from lab.clusters import series
from lab.outcome import arguments
from lab.sync import Copy, Relay, judge, need_libsql, url_of

a = arguments(["shared", "control"], ["shared"])
need_libsql()
STATE = "SELECT sum(n), sum(n * id) FROM accounts"


def case(C, name):
    token = database(
        C,
        name,
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, n, note)",
        series(200) + "INSERT INTO accounts SELECT i, 0, zeroblob(3000) FROM n",
        "CREATE TABLE other (n)",
    )
    time.sleep(2)  # A token that is newer than the commits would get every page.
    armed, waiting, go = [], threading.Event(), threading.Event()
    relay = Relay(
        C.gateways[0],
        lambda path, status: status == 200 and armed and armed.pop() and (waiting.set(), go.wait()),
    )
    first = Copy("py-libsql", f"{C.root}/{name}.db", url_of(C, name), token)
    first.pull()
    late = Copy("py-libsql", first.path + "2" * (name == "control"), f"{relay.url}/db/{name}", token)
    late.pull()
    C.must(
        name, *[f"UPDATE accounts SET n = n + iif(id = 1, -1, 1) WHERE id IN (1, {i})" for i in range(2, 152)]
    )
    first.pull()
    armed += True, False
    with ThreadPoolExecutor(1) as pool:
        pulling = pool.submit(late.tries, "pull")
        while not waiting.wait(0.1) and not pulling.done():
            pass
        C.must(name, "INSERT INTO other VALUES (1)")
        first.tries("pull")
        go.set()
        ended = pulling.result()
    C.must(name, "INSERT INTO other VALUES (2)")
    first.tries("pull")
    first.close()
    late.close()
    alone = Copy("py-libsql", first.path, url_of(C, name), token)
    pulled, local, stored = alone.tries("pull"), alone.tries("sql", STATE), C.must(name, STATE)
    alone.close()
    print(
        f"{name}: the late worker's sync gave {ended}; a new process's gave {pulled}; its sums are {local}, and the server's {stored}"
    )
    if not pulled and local != stored:
        return f"the sums are {local}, and not {stored}"


judge(a, case, "a replica that syncs has parts of transactions", "the replica has the rows of the server")
