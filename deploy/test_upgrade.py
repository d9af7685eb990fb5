"""Rolls a cluster between two binaries under load: forward, back, forward, and then it finalizes.

It follows docs/upgrading.md, behind a HAProxy that repeats nothing. It fails if a request outside an open
transaction fails, if any waits over 5 s, or if an acknowledged commit is missing or a refused one is there.

Each client process goes round a list of database URLs. It commits two rows under each id, reads them back,
and prints an `Event` as JSON for each request. A transaction counts as one, and is open once it has an answer.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple
from urllib.request import Request, urlopen

WAIT_MS_MAX = 5000
CLIENTS = {
    "libsql-http": ("node", ["node", "steady.js", "http"]),
    "libsql-socket": ("node", ["node", "steady.js", "socket"]),
    "serverless": ("node", ["node", "steady.js", "serverless"]),
    "python": ("python", [".venv/bin/python", "steady.py"]),
    "embedded-replica": ("sync", [".venv/bin/python", "steady.py", "libsql"]),
    "turso-sync": ("sync", [".venv/bin/python", "steady.py", "turso"]),
}
# Each client has one busy database, and ten that go idle between their turns.
LANES = {"busy": (1, 600_000), "waking": (10, 500)}


class Event(NamedTuple):
    url: str
    id: int
    kind: str
    ms: float
    error: str | None
    is_open: bool


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 150
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"Gave up waiting until {what}.")
        time.sleep(0.1)


def has_ended(pid: int) -> bool:
    states = subprocess.run(["ps", "-Lo", "state=", "-p", str(pid)], capture_output=True, text=True).stdout
    return set(states.split()) <= {"Z"}


class Cluster:
    def __init__(self, stack: ExitStack, folder: Path, binary: Path) -> None:
        self.stack, self.folder, self.binary = stack, folder, binary
        self.start("up", [binary, "up", "--dir", folder, "--port=0", "--gateways=2", "--no-restart"])
        until("the cluster answers", (folder / "cluster.json").exists)
        manifest = json.loads((folder / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in manifest["nodes"]}
        self.token: str = manifest["admin_token"]
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        lines = ["global", f"stats socket {folder}/balancer level admin", "nbthread 2", "maxconn 1000"]
        lines += ["listen gateways", "mode http", f"bind fd@{listener.fileno()}", "retries 0"]
        lines += ["option abortonclose", "timeout connect 5s", "timeout client 5m", "timeout server 5m"]
        for number, url in enumerate(manifest["gateways"], 1):
            lines.append(f"server gateway-{number} {url.removeprefix('http://')}")
            self.nodes[f"gateway-{number}"]["command"].append(f"--public-url={self.url}")
        (folder / "balancer.cfg").write_text("\n".join(lines) + "\n")
        self.start("balancer", ["haproxy", "-f", folder / "balancer.cfg"], pass_fds=[listener.fileno()])
        until("the balancer answers", (folder / "balancer").exists)
        for name in ("gateway-1", "gateway-2"):
            self.restart(name, binary)

    def start(self, name: str, command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{name}.out", "ab") as out, open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdout=out, stderr=log, **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate if name == "up" else process.kill)
        return process

    def tidewell(self, *words: str) -> str:
        environment = {**os.environ, "TIDEWELL_URL": self.url, "TIDEWELL_TOKEN": self.token}
        return subprocess.check_output([self.binary, *words], env=environment, text=True)

    def json(self, *words: str) -> Any:
        return json.loads(self.tidewell(*words, "--json"))

    def rows(self, name: str, sql: str) -> Any:
        body, headers = {"statements": [sql]}, {"Authorization": f"Bearer {self.token}"}
        with urlopen(Request(f"{self.url}/db/{name}/", json.dumps(body).encode(), headers)) as answer:
            return json.load(answer)[0]["results"]["rows"]

    def listed(self) -> dict[str, Any]:
        return {node["name"]: node for node in self.json("nodes", "list")["nodes"]}

    def balancer(self, command: str) -> list[str]:
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(str(self.folder / "balancer"))
            control.sendall(f"{command}\n".encode())
            return control.makefile().readlines()

    def restart(self, name: str, binary: Path) -> None:
        node, began = self.nodes[name], time.monotonic()
        if node["role"] == "gateway":
            self.balancer(f"disable server gateways/{name}")
            until(f"{name} has no client", lambda: self.clients_of(name) == 0)
        elif node["role"] != "store":
            until(f"{name} is safe to restart", lambda: self.listed()[name]["safe_to_restart"])
            self.tidewell("nodes", "drain", name)
            until(f"{name} has no database", lambda: self.listed()[name]["databases"] == 0)
        os.kill(node["pid"], signal.SIGTERM)
        until(f"{name} has ended", lambda: has_ended(node["pid"]))
        node["pid"] = self.start(name, [binary, *node["command"][1:]]).pid
        until(f"{name} is ready", lambda: self.is_ready(name))
        if node["role"] == "gateway":
            self.balancer(f"enable server gateways/{name}")
        until("every node is healthy", lambda: all(it["healthy"] for it in self.listed().values()))
        print(f"  {name}: {time.monotonic() - began:.1f} s", flush=True)

    def clients_of(self, name: str) -> int:
        return next(
            int(it["scur"]) for it in csv.DictReader(self.balancer("show stat")) if it["svname"] == name
        )

    def is_ready(self, name: str) -> bool:
        try:
            with urlopen(self.nodes[name]["metrics_url"].replace("/metrics", "/ready")):
                return True
        except OSError:
            return False

    def forward(self, newer: Path) -> None:
        self.binary, advice = newer, "Upgrade catalog-1 next."
        while "finalize" not in advice:
            if advice.startswith("Upgrade "):
                self.restart(advice.split()[1], newer)
            advice = self.tidewell("upgrade", "status").splitlines()[-1]


def start_load(cluster: Cluster, installed: Path, clients: list[str]) -> dict[str, subprocess.Popen[bytes]]:
    processes = {}
    for client in clients:
        folder, command = CLIENTS[client]
        for lane, (count, idle_ms) in LANES.items():
            names = [f"{client}-{lane}-{number}" for number in range(count)]
            for name in names:
                cluster.tidewell("db", "create", name, f"--idle-timeout-ms={idle_ms}")
                cluster.rows(name, "CREATE TABLE t (id, half, pad, PRIMARY KEY (id, half))")
            urls = ",".join(f"{cluster.url}/db/{name}/" for name in names)
            environment = {**os.environ, "DATABASE_TOKEN": cluster.token, "TMPDIR": str(cluster.folder)}
            options = {"cwd": installed / folder, "env": environment}
            processes[f"{client}-{lane}"] = cluster.start(f"{client}-{lane}", [*command, urls], **options)
    return processes


def roll(cluster: Cluster, older: Path, newer: Path) -> None:
    first = cluster.json("upgrade", "status")["cluster_version"]
    print(f"Forward from version {first}")
    cluster.forward(newer)
    print("Back")
    for name in cluster.nodes:
        cluster.restart(name, older)
    assert cluster.json("upgrade", "status")["newest_version"] == first
    print("Forward")
    cluster.forward(newer)
    assert cluster.json("upgrade", "status")["cluster_version"] == first
    print(cluster.tidewell("upgrade", "finalize"), flush=True)
    assert cluster.json("upgrade", "status")["cluster_version"] > first, "both binaries have one version"
    # These read the new formats from their disks, or hand work on in them.
    for name in ("compute-1", "catalog-1", "catalog-2", "catalog-3", "log-1", "page-1"):
        cluster.restart(name, newer)


def faults_of(cluster: Cluster, lane: str) -> list[str]:
    events = [Event(**json.loads(line)) for line in (cluster.folder / f"{lane}.out").read_text().splitlines()]
    faults = [str(it) for it in events if it.error and not it.is_open or it.ms > WAIT_MS_MAX]
    commits = [it for it in events if "read" not in it.kind]
    for url in {it.url for it in commits}:
        name = url.split("/")[-2]
        cluster.tidewell("db", "suspend", name, "--evict")
        halves = Counter(id for (id,) in cluster.rows(name, "SELECT id FROM t"))
        for it in (it for it in commits if it.url == url):
            allowed = [2] if not it.error else [0] if "TRANSACTION_ABORTED" in it.error else [0, 2]
            if halves[it.id] not in allowed:
                faults.append(f"{halves[it.id]} rows are there of {it}")
    print(
        f"{lane}: {len(events)} requests, {sum(not it.error for it in commits)} commits, "
        f"{sum(bool(it.error) and it.is_open for it in events)} open transactions failed, "
        f"longest wait {max(it.ms for it in events):.0f} ms"
    )
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("older", type=Path)
    parser.add_argument("newer", type=Path)
    parser.add_argument("--installed", type=Path, default="target/tmp/clients", help="see docs/formats.md")
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    arguments = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="upgrade-"))
    print(f"The logs are in {folder}, which only a failure leaves behind.")
    with ExitStack() as stack:
        cluster = Cluster(stack, folder, arguments.older.resolve())
        load = start_load(cluster, arguments.installed, arguments.clients)
        roll(cluster, arguments.older.resolve(), arguments.newer.resolve())
        faults = [
            f"{lane} has ended by itself" for lane, process in load.items() if process.poll() is not None
        ]
        for process in load.values():
            process.kill()
            process.wait()
        faults += [fault for lane in load for fault in faults_of(cluster, lane)]
        print(cluster.tidewell("usage"))
    if faults:
        sys.exit("\n".join(faults))
    shutil.rmtree(folder)
    print("Passed.")


if __name__ == "__main__":
    main()
