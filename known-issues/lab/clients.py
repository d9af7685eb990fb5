"""What the checks of real clients share: a bank, programs for Node.js and Python, nginx, and a proxy that can be stopped."""

import importlib.util
import json
import os
import shutil
import subprocess
import sys
import threading

from lab.outcome import broken, short


def database(C, name, *sql, **settings):
    """Makes a database, and gives its token."""
    C.create(name, *sql, **settings)
    return C.do("POST", f"databases/{name}/tokens", {"access": "read_write"})["token"]


def need_python(*modules, install):
    if not all(map(importlib.util.find_spec, modules)):
        broken("a package is missing: python3 -m pip install " + install)


def need_node(modules, *packages):
    """Gives the folder that holds node_modules. `packages` are as for npm install."""
    folder = os.path.abspath(modules).removesuffix("/node_modules")
    if not shutil.which("node") or not all(
        os.path.isdir(f"{folder}/node_modules/{p.rsplit('@', 1)[0]}") for p in packages
    ):
        broken(
            "it needs Node.js 20, and --modules DIR after: npm install --prefix DIR --ignore-scripts "
            + " ".join(packages)
        )
    return folder


class Program:
    """An application in a process of its own. It has `A` (the arguments), `ask(what)`, which waits for the check to act, and
    `done(result)`. JavaScript must await `ask`."""

    JS = """import readline from "node:readline";
const A = JSON.parse(process.env.ARGUMENTS), lines = readline.createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const tell = (it) => process.stdout.write("@" + JSON.stringify(it, (_, v) => typeof v === "bigint" ? Number(v) : v) + "\\n");
const ask = async (what) => { tell({ ask: what }); await lines.next(); }, done = (result) => { tell({ done: result }); process.exit(0); };
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms)), text = (e) => `${e?.code ?? ""} ${e?.message}`.trim();
"""
    PY = """import json, os, sys, time
A = json.loads(os.environ["ARGUMENTS"])
def ask(what): print("@" + json.dumps({"ask": what}), flush=True); sys.stdin.readline()
def done(result): print("@" + json.dumps({"done": result}), flush=True); os._exit(0)
"""

    @staticmethod
    def node(folder, source, on=None, limit=100, **given):
        return Program.run(
            ["node", "--input-type=module", "-e", Program.JS + source], folder, on, limit, given
        )

    @staticmethod
    def python(source, on=None, limit=100, **given):
        return Program.run([sys.executable, "-B", "-c", Program.PY + source], None, on, limit, given)

    @staticmethod
    def run(command, folder, on, limit, given):
        """`on` maps what the program asks for to a function."""
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        p = subprocess.Popen(
            command,
            cwd=folder,
            env={**env, "ARGUMENTS": json.dumps(given)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        timer = threading.Timer(limit, p.kill)
        timer.daemon = True
        timer.start()
        try:
            for line in p.stdout:
                if not line.startswith("@"):
                    print("  ", short(line, 260), flush=True)
                    continue
                said = json.loads(line[1:])
                if "ask" not in said:
                    return said.get("done")
                (on or {}).get(said["ask"], lambda: None)()
                print(file=p.stdin, flush=True)
            broken(f"the application ended with status {p.wait()}, and gave no result")
        finally:
            timer.cancel()
            p.kill()
            p.wait()
