"""On a WebSocket, `COMMIT /* repeated */` can report success for a transaction that stored nothing.

A client sends two transactions on one stream without waiting, and the compute dies with the first COMMIT in the log. Every
request from there on gets OUTCOME_UNKNOWN, and the client repeats its last COMMIT. No published driver does that.

Now: the stream's baton still names the first transaction, so the repeat gets that one's success.
Right: a repeat succeeds only if the transaction whose COMMIT was sent last is stored.
`control` sends only the first transaction. It needs the package `ws` of: npm install @libsql/client@0.18.0
"""

import signal
import time

from lab.clients import Program, database, need_node
from lab.outcome import arguments
from lab.sync import judge, url_of

a = arguments(["two", "control"], ["two"], modules=".")
folder = need_node(a.modules, "@libsql/client@0.18.0")
APP = """
import { once } from "node:events";
import WebSocket from "ws";
const socket = new WebSocket(A.url, "hrana3"), waiting = [];
socket.on("message", (data) => { const answer = JSON.parse(data); waiting[answer.request_id]?.(answer.error?.code ?? "ok"); });
await once(socket, "open");
socket.send(JSON.stringify({ type: "hello", jwt: A.token }));
const send = (request) => new Promise((resolve) =>
  socket.send(JSON.stringify({ type: "request", request_id: waiting.push(resolve) - 1, request: { stream_id: 1, ...request } })));
const run = (sql) => send({ type: "execute", stmt: { sql } });
await Promise.all([send({ type: "open_stream" }), run("BEGIN"), run("INSERT INTO t VALUES (1)")]);
await ask("hold");
const answers = Promise.all(A.rest.map(run));
await ask("kill");
done([(await answers).at(-1), await run("COMMIT /* repeated */")]);
"""


def case(C, name):
    token, computes = database(C, name, "CREATE TABLE t (n)"), C.role("compute")

    def tell(nodes, number):
        for node in nodes:
            C.send(node, number)

    def kill():
        time.sleep(0.4)
        tell(computes, signal.SIGSTOP)
        tell(C.role("log"), signal.SIGCONT)
        time.sleep(0.3)
        C.kill(*computes)
        C.start(*computes)

    second, last = (["BEGIN", "INSERT INTO t VALUES (2)", "COMMIT"], 2) if name == "two" else ([], 1)
    on = {"hold": lambda: tell(C.role("log"), signal.SIGSTOP), "kill": kill}
    url = url_of(C, name).replace("http", "ws", 1) + "/"
    answers = Program.node(folder, APP, on, 300, url=url, token=token, rest=["COMMIT", *second])
    rows = C.read(name, "SELECT n FROM t")
    print(f"{name}: the last COMMIT and its repeat gave {answers}; the table has {rows}")
    if answers[1] == "ok" and not isinstance(rows, str) and [last] not in rows:
        return f"the repeat of transaction {last} succeeded, and the table has {rows}"


judge(a, case, "a repeat confirmed the wrong transaction", "no repeat confirmed a transaction that is absent")
