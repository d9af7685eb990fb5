"""A loopback Tidewell cluster that can be harmed, and a small HTTP client. Standard library only."""

import base64
import http.client
import json
import os
import select
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

now = time.monotonic
_local = threading.local()
_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def call(url, token, method, path, body=None, headers=None, timeout=70):
    """Returns (status, headers, body). Status -1: never sent. Status 0: sent, and no answer."""
    pool = _local.__dict__.setdefault("pool", {})
    c = pool.pop(url, None)
    if (
        c is not None
    ):  # drop a kept connection that its server has closed, so that it doesn't count as "no answer"
        try:
            c.sock.setblocking(False)
            c.sock.recv(1, socket.MSG_PEEK)
            c.close()
            c = None
        except BlockingIOError:
            c.sock.settimeout(timeout)
        except (OSError, AttributeError):
            c = None
    if c is None:
        c = http.client.HTTPConnection(url[7:], timeout=timeout)
        try:
            c.connect()
        except OSError as e:
            return -1, {}, {"code": "NOT_SENT", "message": str(e)}
    try:
        c.request(
            method,
            path,
            body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
            {"Authorization": "Bearer " + token, "Content-Type": "application/json", **(headers or {})},
        )
        r = c.getresponse()
        data = r.read()
    except (OSError, http.client.HTTPException) as e:
        c.close()
        return 0, {}, {"code": "NO_ANSWER", "message": repr(e)}
    pool[url] = c
    h = {k.lower(): v for k, v in r.getheaders()}
    if "json" in h.get("content-type", "") and data:
        data = json.loads(data)
    return r.status, h, data


def plain(rows):
    return [[int(v["value"]) if v["type"] == "integer" else v.get("value") for v in r] for r in rows]


def statement(s):
    """A Hrana statement, from its text or from (text, argument, ...)."""

    def value(v):
        if isinstance(v, bytes):
            return {"type": "blob", "base64": base64.b64encode(v).decode()}
        return {"type": "integer" if isinstance(v, int) else "text", "value": str(v)}

    return {"sql": s} if isinstance(s, str) else {"sql": s[0], "args": [value(v) for v in s[1:]]}


def pmap(f, xs):
    with ThreadPoolExecutor(32) as p:
        return list(p.map(f, xs))


def series(n):
    return f"WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {n}) "


QUICK_STORE = ["--store-latency-ms", "1..3", "--store-error-rate", "0"]
STORE_KEYS = "dummy", "dummy-secret"


class NoCluster(Exception):
    pass


class Cluster:
    def __init__(self, binary, options=(), root=None, folder=None, patience=90):
        """`folder` is an earlier cluster's `root`, to start that one again. With --store-url, the store's keys are STORE_KEYS."""
        self.root = folder or tempfile.mkdtemp(prefix="tw-", dir=root)
        self.up = None
        self.dir = self.root + "/c"
        self.procs = {}
        self.down = set()
        self.paused = set()
        self.signals = 0
        self.relay = None
        self.cuts = []
        try:
            if os.path.exists(self.dir + "/cluster.json"):
                os.remove(self.dir + "/cluster.json")
            if "--store-url" in options:
                os.mkdir(self.dir, 0o700)
                subprocess.run(
                    [binary, "credentials", "--store-keys-from-env", self.dir + "/credentials.json"],
                    check=True,
                    capture_output=True,
                    env={"AWS_ACCESS_KEY_ID": STORE_KEYS[0], "AWS_SECRET_ACCESS_KEY": STORE_KEYS[1]},
                )
            self.up = subprocess.Popen(
                [binary, "up", "--dir", self.dir, "--port", "0", "--no-restart", *options],
                stdout=open(self.root + "/up.out", "w"),
                stderr=subprocess.STDOUT,
                process_group=0,
            )
            end = now() + patience
            while not os.path.exists(self.dir + "/cluster.json"):
                if self.up.poll() is not None or now() > end:
                    raise NoCluster(open(self.root + "/up.out").read()[-600:] or "it never answered")
                time.sleep(0.05)
        except BaseException:
            self.nodes = {}
            self.close(keep_folder=bool(folder))
            raise
        c = json.load(open(self.dir + "/cluster.json"))
        self.token, self.gateways, self.store = c["admin_token"], c["gateways"], c.get("store_url")
        self.nodes = {n["name"]: n for n in c["nodes"]}
        for n in self.nodes.values():
            n["fd"] = os.pidfd_open(n["pid"])  # a signal can never reach another's process

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def role(self, r):
        return [n for n, v in self.nodes.items() if v["role"] == r]

    def keep_to_one_core(self):
        """Moves every node but the store to one core."""
        core = {max(os.sched_getaffinity(0))}
        for name, node in self.nodes.items():
            if name not in self.role("store"):
                for thread in os.listdir(f"/proc/{node['pid']}/task"):
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), core)

    def alive(self, n):
        return not select.select([self.nodes[n]["fd"]], [], [], 0)[0]

    def send(self, n, s):
        try:
            signal.pidfd_send_signal(self.nodes[n]["fd"], s)
        except ProcessLookupError:
            pass

    def kill(self, *names, sig=signal.SIGKILL):
        for n in names:
            self.down.add(n)
            self.send(n, sig)
            self.signals += 1
        for n in names:
            end = now() + 30
            while self.alive(n):
                if now() > end:
                    self.send(n, signal.SIGKILL)
                time.sleep(0.003)
            self.paused.discard(n)
            if n in self.procs:
                self.procs.pop(n).wait()

    def start(self, *names, extra=()):
        for n in names:
            v = self.nodes[n]
            if self.alive(n):
                continue
            with open(f"{self.dir}/logs/{n}.log", "a") as log:
                p = subprocess.Popen(
                    v["command"] + list(extra),
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                    process_group=0,
                )  # or a paused node gets SIGHUP when our shell ends
            self.procs[n] = p
            if v.get("fd") is not None:
                os.close(v["fd"])
            v["pid"] = p.pid
            v["fd"] = os.pidfd_open(p.pid)
            self.down.discard(n)
        self.cut([])

    def through_relay(self):
        """Restarts every node so that its peers reach it through relay.py."""
        inner = {n: int(v["address"].split(":")[1]) for n, v in self.nodes.items() if v["role"] != "gateway"}
        self.relay = subprocess.Popen(
            [sys.executable, os.path.dirname(os.path.abspath(__file__)) + "/relay.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        print(json.dumps(inner), file=self.relay.stdin)
        at = {n: f"127.0.0.1:{p}" for n, p in json.loads(self.relay.stdout.readline()).items()}
        self.kill(*self.nodes)
        self.wipe(*self.nodes)  # afresh, so that the catalog knows no direct address
        for n, v in self.nodes.items():
            c = v["command"]
            if v["role"] == "store":
                continue
            c[c.index("--catalog") + 1] = ",".join(at[m] for m in self.role("catalog"))
            c[c.index("--store-url") + 1] = "http://" + at["store-1"]
            if n in at:
                c += ["--advertise", at[n]]
        self.start(*self.nodes)
        assert not self.wait_healthy(60)

    def cut(self, pairs):
        self.cuts += pairs
        if self.relay:
            print(
                json.dumps({"pids": {n: v["pid"] for n, v in self.nodes.items()}, "cuts": self.cuts}),
                file=self.relay.stdin,
            )

    def wipe(self, *names):
        for n in names:
            shutil.rmtree(self.nodes[n]["data_dir"], ignore_errors=True)

    def snapshot(self, n):
        """A crash-consistent copy of the node's folder."""
        to = f"{self.root}/old-{n}"
        shutil.rmtree(to, ignore_errors=True)
        was = n in self.paused
        self.send(n, signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", self.nodes[n]["data_dir"], to], check=True)
        if not was:
            self.send(n, signal.SIGCONT)

    def put_back(self, n):
        self.wipe(n)
        os.rename(f"{self.root}/old-{n}", self.nodes[n]["data_dir"])

    def faults(self, **f):
        try:
            _open(
                urllib.request.Request(self.store + "/_faults", json.dumps(f).encode(), method="PUT"),
                timeout=5,
            ).read()
        except OSError as e:
            print("store faults not set:", e)

    def api(self, method, path, body=None, timeout=70, token=None):
        for g, n in zip(self.gateways, self.role("gateway")):
            if n in self.paused:
                continue
            r = call(g, token or self.token, method, "/api/v1/" + path, body, timeout=timeout)
            if r[0] != -1:
                return r
        return -1, {}, {"code": "NOT_SENT"}

    def sql(self, db, *sql, timeout=70, replica=False, token=None):
        """Returns (error or None, rows of each statement, position)."""
        st, h, b = call(
            self.gateways[0],
            token or self.token,
            "POST",
            f"/db/{db}/{'replica/' * replica}v3/pipeline",
            {"requests": [{"type": "execute", "stmt": statement(s)} for s in sql] + [{"type": "close"}]},
            timeout=timeout,
        )
        if st != 200:
            return f"{st} {b.get('code')}: {b.get('message')}", None, None
        for r in b["results"]:
            if r["type"] == "error":
                return f"200 {r['error'].get('code')}: {r['error']['message']}", None, None
        return (
            None,
            [plain(r["response"]["result"]["rows"]) for r in b["results"][:-1]],
            int(h.get("tidewell-position", -1)),
        )

    def do(self, method, path, body=None, **k):
        """A management call that must succeed."""
        st, _, b = self.api(method, path, body, **k)
        if not 200 <= st < 300:
            raise RuntimeError(f"{method} {path}: {st} {b}")
        return b

    def must(self, db, *sql, **k):
        """Statements that must succeed. Returns the last one's rows."""
        e, rows, _ = self.sql(db, *sql, **k)
        if e:
            raise RuntimeError(f"{db}: {e}")
        return rows[-1]

    def read(self, db, *sql, **k):
        """The last statement's rows, or the first error as text."""
        e, rows, _ = self.sql(db, *sql, **k)
        return e or rows[-1]

    def create(self, db, *sql, **settings):
        self.do("POST", "databases", {"name": db, **settings})
        if sql:
            self.must(db, *sql)

    def evict(self, db, **k):
        return self.api("POST", f"databases/{db}/suspend", {"evict": True}, **k)[0]

    def file(self, script):
        """The bytes of a SQLite file that the script makes."""
        db = sqlite3.connect(":memory:")
        db.executescript(script)
        return db.serialize()

    def metric(self, n, name):
        try:
            for entry in _open(self.nodes[n]["metrics_url"], timeout=1).read().decode().splitlines():
                if entry.startswith(name + " "):
                    return float(entry.split()[1])
        except (OSError, http.client.HTTPException):
            pass

    def unhealthy(self):
        st, _, b = self.api("GET", "nodes", timeout=25)
        if st != 200:
            return [f"listing: {st} {b}"]
        ok = {n["name"] for n in b["nodes"] if n["healthy"]}
        return [
            n for n, v in self.nodes.items() if n not in ok and v["role"] != "store" and n not in self.down
        ]

    def wait_healthy(self, limit=120):
        t = now()
        while True:
            bad = self.unhealthy()
            if not bad or now() - t > limit:
                return bad
            time.sleep(0.2)

    def close(self, keep_logs=None, keep_folder=False):
        for n in self.nodes:
            self.send(n, signal.SIGKILL)
        for p in self.procs.values():
            p.wait()
        if self.relay:
            self.relay.kill()
            self.relay.wait()
        if self.up:
            self.up.terminate()
            try:
                self.up.wait(20)
            except subprocess.TimeoutExpired:
                self.up.kill()
                self.up.wait()
        if keep_logs:
            shutil.copytree(self.dir + "/logs", keep_logs, dirs_exist_ok=True)
        if not keep_folder:
            shutil.rmtree(self.root, ignore_errors=True)
