"""What the generators of pushes share: the server, a copy in either of Turso's clients, and the loop over seeds."""

import json
import os
import random
import re
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

URL, TOKEN = os.environ["DATABASE_URL"].rstrip("/"), os.environ["DATABASE_TOKEN"]
HERE = Path(__file__).resolve().parent
CLIENTS = [[sys.executable, HERE / "replica.py"], ["node", HERE / "replica.js"]]


def on_server(*requests: dict) -> list:
    body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
    request = urllib.request.Request(
        f"{URL}/v2/pipeline", body, {"authorization": f"Bearer {TOKEN}"}
    )
    with urllib.request.urlopen(request) as answer:
        return [
            it["response"].get("result") for it in json.load(answer)["results"][:-1]
        ]


def stored(queries: list[str]) -> list:
    def plain(value: dict) -> object:
        return int(value["value"]) if value["type"] == "integer" else value.get("value")

    results = on_server(*({"type": "execute", "stmt": {"sql": it}} for it in queries))
    return [[list(map(plain, row)) for row in it["rows"]] for it in results]


class Copy:
    def __init__(self, command: list, stack: ExitStack) -> None:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = stack.enter_context(
            subprocess.Popen([*command, "turso"], cwd=folder, **pipes)
        )
        self.unpushed: list[str] = []

    def ask(self, line: str) -> list | str:
        """Gives the rows, or an error's message."""
        print(line, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def do(self, line: str) -> None:
        answer = self.ask(line)
        assert answer == [], f"{line}: {answer}"


def fill(rng: random.Random, template: str) -> str:
    """Picks one of each `{a|b}`, and puts a new number for each `#`."""
    chosen = re.sub(
        r"{(.*?)}",
        lambda it: rng.choice(re.split(r"(?<!\|)\|(?!\|)", it[1])),
        template,
    )
    return re.sub("#", lambda _: str(rng.randrange(10**8, 10**9)), chosen)


def run_seeds(run: Callable[[int, ExitStack, list[str]], str]) -> None:
    """Runs those from the first argument up to the second. Each prints "stored" or "refused", or else what went wrong."""
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        story: list[str] = []
        try:
            with ExitStack() as stack:
                outcome: object = run(seed, stack, story)
        except AssertionError as wrong:
            outcome = {"seed": seed, "wrong": str(wrong), "story": story}
        print(json.dumps(outcome), flush=True)
