"""What the checks of local copies share: each published client in a process of its own, driven a line at a time."""

import json
import os
import subprocess
import sys
import threading

from lab.clients import database, need_python
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import short, verdict

PY = r"""
import json, os, sys
os.environ["RUST_LOG"] = "off"
kind, path, url, token, options = json.loads(sys.argv[1])
out, db = os.fdopen(os.dup(1), "w"), None
os.dup2(2, 1)
def connect():
    if kind != "turso":
        libsql = __import__("libsql" if kind == "libsql" else "libsql_experimental")
        return libsql.connect(path, sync_url=url, auth_token=token, **options)
    import turso.sync
    if "prefix" in options:
        options["partial_sync_experimental"] = turso.sync.PartialSyncOpts(bootstrap_strategy=turso.sync.PartialSyncPrefixBootstrap(length=options.pop("prefix")), **options.pop("partial", {}))
    return turso.sync.connect(path, remote_url=url, auth_token=token, **options)
for line in sys.stdin:
    what, *given = json.loads(line)
    try:
        db, answer = db or connect(), None
        if what == "pull": answer = db.pull() if kind == "turso" else db.sync()
        elif what == "sql":
            try:
                for sql in given: answer = db.execute(sql).fetchall()
                db.commit()
            except BaseException:
                try: db.rollback()
                except BaseException: pass
                raise
        elif what == "eval": answer = eval(given[0])
        elif what != "open": answer = getattr(db, what)(*given)
        answer = {"ok": answer}
    except BaseException as error: answer = {"error": str(error)}
    print(json.dumps(answer, default=lambda v: v.hex() if isinstance(v, bytes) else str(v)), file=out, flush=True)
"""
JS = r"""
import { createInterface } from "node:readline";
const [kind, path, url, authToken, options] = JSON.parse(process.argv[1]); let db;
const connect = async () => kind == "libsql" ? (await import("@libsql/client")).createClient({ url: "file:" + path, syncUrl: url, authToken, ...options })
  : (await import("@tursodatabase/sync")).connect({ path, url, authToken, ...options });
const rows = (r) => r.rows.map((row) => Array.from(row));
async function run(all) {
  if (kind == "libsql") return rows(all.length == 1 ? await db.execute(all[0]) : (await db.batch(all, "write")).at(-1));
  const one = async (sql) => { const s = await db.prepare(sql); try { return await s.raw().all(); } finally { s.close(); } };
  if (all.length == 1) return one(all[0]);
  await db.exec("BEGIN");
  try { let last; for (const sql of all) last = await one(sql); await db.exec("COMMIT"); return last; } catch (e) { await db.exec("ROLLBACK").catch(() => {}); throw e; }
}
for await (const line of createInterface({ input: process.stdin })) {
  const [what, ...given] = JSON.parse(line); let answer;
  try {
    db ??= await connect();
    answer = { ok: (what == "open" ? null : what == "sql" ? await run(given) : what == "eval" ? await eval(given[0]) : what == "pull" && kind == "libsql" ? await db.sync() : await db[what](...given)) ?? null };
  } catch (e) { answer = { error: String(e.message) }; }
  console.log("@" + JSON.stringify(answer, (_, v) => typeof v === "bigint" ? Number(v) : v));
}
process.exit(0);
"""


class Failed(Exception):
    pass


class Copy:
    """A local copy. `client` is py-libsql, py-experimental, py-turso, js-libsql or js-turso. A client's error raises Failed."""

    def __init__(self, client, path, url, token, folder=None, **options):
        language, kind = client.split("-")
        given = json.dumps([kind, path, url, token, options])
        self.client, self.path = client, path
        command = (
            [sys.executable, "-B", "-c", PY, given]
            if language == "py"
            else ["node", "--input-type=module", "-e", JS, given]
        )
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        self.p = subprocess.Popen(
            command,
            cwd=folder,
            env=env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(os.path.dirname(path) + "/clients.log", "a"),
            text=True,
        )

    def ask(self, *what, limit=90):
        timer = threading.Timer(limit, self.p.kill)
        timer.daemon = True
        timer.start()
        try:
            try:
                print(json.dumps(what), file=self.p.stdin, flush=True)
            except OSError:
                pass
            for line in self.p.stdout:
                if line.lstrip("@").startswith(('{"ok"', '{"error"')):
                    break
            else:
                raise Failed(f"the client ended with status {self.p.wait()}")
        finally:
            timer.cancel()
        answer = json.loads(line.lstrip("@"))
        if "error" in answer:
            raise Failed(answer["error"])
        return answer["ok"]

    def tries(self, *what, **k):
        """The answer, or the error as text."""
        try:
            return self.ask(*what, **k)
        except Failed as e:
            return "error: " + short(e, 260)

    def pull(self):
        return self.ask("pull")

    def push(self):
        return self.ask("push")

    def sql(self, *sql):
        return self.ask("sql", *sql)

    def kill(self):
        self.p.kill()
        self.p.wait()

    def close(self):
        try:
            self.p.stdin.close()
            self.p.wait(10)
        except (OSError, subprocess.TimeoutExpired):
            self.kill()


def url_of(C, name, gateway=0):
    return f"{C.gateways[gateway]}/db/{name}"


class Relay:
    """An HTTP proxy in front of a gateway, or of a list that take requests in turn. `seen` has each request's path and status. `before(path, status)` runs before an answer is passed on."""

    def __init__(self, url, before=lambda path, status: None):
        import http.server
        import itertools

        self.seen = seen = []
        urls = itertools.cycle([url] if isinstance(url, str) else url)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def do_POST(self):
                c = http.client.HTTPConnection(next(urls)[7:], timeout=70)
                c.request(
                    self.command,
                    self.path,
                    self.rfile.read(int(self.headers.get("content-length", 0))),
                    {k: v for k, v in self.headers.items() if k.lower() != "accept-encoding"},
                )
                r = c.getresponse()
                body = r.read()
                c.close()
                seen.append((self.path, r.status))
                before(self.path, r.status)
                self.send_response(r.status)
                self.send_header("content-type", r.getheader("content-type", ""))
                self.send_header("content-length", len(body))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"


def need_pyturso():
    need_python("turso", install="pyturso==0.8.4")


def need_libsql():
    need_python("libsql", install="libsql==0.1.11")


def copy_of(C, name, *sql, client="py-turso", options={}, **settings):
    """Makes a database, and gives a local copy of it that has pulled."""
    copy = Copy(
        client, f"{C.root}/{name}.db", url_of(C, name), database(C, name, *sql, **settings), **options
    )
    copy.pull()
    return copy


def judge(a, case, fault, fine):
    """Runs `case(C, name)` for each chosen case. It gives what went wrong, or nothing."""
    with Cluster(a.binary, QUICK_STORE) as C:
        wrong = {name: case(C, name) for name in a.cases}
    wrong = [f"{name}: {what}" for name, what in wrong.items() if what]
    verdict(wrong, f"{fault} ({'; '.join(wrong)})" if wrong else fine)
