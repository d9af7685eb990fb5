"""An embedded replica of @libsql/client with `syncInterval` goes back in time, or stops, after a transaction has lost its gateway.

The client replaces a connection whose ROLLBACK has failed. The old one's timer seems to run on, so two pull into one file.
Four such programs read and write beside a writer, after a proxy has restarted during their first transaction.

Now: in most of them, reads go back to earlier commits, or every later pull fails with "database is locked".
Right: no read goes back, and each replica catches up once the writer rests.
`control` has no `syncInterval`. It needs: npm install @libsql/client@0.18.0
"""

import threading

from lab.clients import Program, database, need_node
from lab.clusters import pmap, series
from lab.outcome import arguments
from lab.proxy import Proxy
from lab.sync import judge

a = arguments(["timer", "control"], ["timer"], modules=".", seconds=20)
folder = need_node(a.modules, "@libsql/client@0.18.0")
APP = """
import { createClient } from "@libsql/client";
const db = createClient({ url: `file:${A.file}`, syncUrl: A.url, authToken: A.token, syncInterval: A.timer ? 1 : undefined });
await db.sync();
const tx = await db.transaction("write");
await tx.execute("INSERT INTO notes VALUES (0)");
await ask("stop");
await tx.commit().catch(() => {});
await ask("start");
const read = () => db.execute("SELECT n FROM counter").then((it) => it.rows[0].n, text);
let seen = 0, back;
for (let turn = 0, end = Date.now() + 1000 * A.seconds; Date.now() < end; turn++) {
  if (turn % 10 === 0) await db.batch(["INSERT INTO notes VALUES (1)"], "write").catch(() => {});
  const n = await read();
  if (n < seen) back ??= `a read went from commit ${seen} to ${n}`;
  if (n > seen) seen = n;
  await sleep(5);
}
await ask("rest");
for (const _ of [1, 2, 3]) await sleep(1000).then(() => db.sync()).catch(() => {});
done({ back, n: await read() });
"""


def run(C, name, timer):
    token = database(
        C,
        name,
        "CREATE TABLE notes (n)",
        "CREATE TABLE counter AS SELECT 0 AS n",
        "CREATE TABLE t (v, b)",
        series(200) + "INSERT INTO t SELECT 0, zeroblob(3000) FROM n",
    )
    proxy, rests = Proxy(C.gateways[0]), threading.Event()

    def write():
        while not rests.wait(0.2):
            C.sql(name, "BEGIN IMMEDIATE", "UPDATE t SET v = v + 1", "UPDATE counter SET n = n + 1", "COMMIT")

    writer = threading.Thread(target=write, daemon=True)
    on = {
        "stop": proxy.stop,
        "start": lambda: (proxy.start(), writer.start()),
        "rest": lambda: (rests.set(), writer.join()),
    }
    given = {"file": f"{C.root}/{name}.db", "url": f"{proxy.url}/db/{name}/", "token": token}
    seen = Program.node(folder, APP, on, 600, timer=timer, seconds=a.seconds, **given)
    [[right]] = C.must(name, "SELECT n FROM counter")
    return seen.get("back") if seen["n"] == right else f"it stays at commit {seen['n']} of {right}"


def case(C, name):
    wrong = [it for it in pmap(lambda at: run(C, f"{name}-{at}", name == "timer"), range(4)) if it]
    if wrong:
        return f"{len(wrong)} of 4, and in one {wrong[0]}"


judge(a, case, "replicas went back or stopped", "every replica caught up, and no read went back")
