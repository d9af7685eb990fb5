"""What the checks of the SQL engine share: one libSQL stream over HTTP, and a small cluster. Standard library only."""

import base64
import collections

from lab.clusters import QUICK_STORE, Cluster, call
from lab.outcome import arguments, short, verdict

Answer = collections.namedtuple("Answer", "rows cols changed rowid")
Failure = collections.namedtuple("Failure", "code extended message")


def failed(answer):
    return isinstance(answer, Failure)


def encode(v):
    if v is None:
        return {"type": "null"}
    if isinstance(v, bytes):
        return {"type": "blob", "base64": base64.b64encode(v).decode()}
    if isinstance(v, float):
        return {"type": "float", "value": v}
    return {"type": "integer" if isinstance(v, int) else "text", "value": str(v)}


def decode(v):
    if v["type"] == "blob":
        return base64.b64decode(v["base64"] + "==")
    return {"integer": int, "float": float}.get(v["type"], lambda x: x)(v.get("value"))


def stmt(s):
    """A statement, from its text or from (text, argument, ...)."""
    return {"sql": s} if isinstance(s, str) else {"sql": s[0], "args": [encode(v) for v in s[1:]]}


def failure_of(e):
    return Failure(e.get("code"), e.get("extended_code"), e.get("message"))


def answer_of(r):
    rowid = r.get("last_insert_rowid")
    return Answer(
        [[decode(v) for v in row] for row in r["rows"]],
        [c["name"] for c in r["cols"]],
        r["affected_row_count"],
        rowid and int(rowid),
    )


class Stream:
    """One stream, which keeps its baton. `position` and `autocommit` are as of the last answer."""

    def __init__(self, cluster, db, token=None, gateway=0, replica=False, timeout=70):
        self.url, self.token, self.timeout = cluster.gateways[gateway], token or cluster.token, timeout
        self.path, self.baton, self.position, self.autocommit = (
            f"/db/{db}/{'replica/' * replica}v3/pipeline",
            None,
            None,
            True,
        )

    def post(self, requests):
        """Each request's response or Failure. A failure of the whole request stands for each."""
        body = {"baton": self.baton, "requests": [*requests, {"type": "get_autocommit"}]}
        status, headers, b = call(self.url, self.token, "POST", self.path, body, timeout=self.timeout)
        if status != 200:
            return [Failure(b.get("code"), f"HTTP {status}", b.get("message"))] * len(requests)
        self.baton, self.position = b["baton"], int(headers.get("tidewell-position", -1))
        *results, last = [
            r["response"] if r["type"] == "ok" else failure_of(r["error"]) for r in b["results"]
        ]
        self.autocommit = not failed(last) and last["is_autocommit"]
        return results

    def send(self, *sql):
        """Sends the statements in one request. Gives an Answer or a Failure for each."""
        return [
            r if failed(r) else answer_of(r["result"])
            for r in self.post([{"type": "execute", "stmt": stmt(s)} for s in sql])
        ]

    def batch(self, *sql):
        """Sends one batch in which each step needs the one before. A step that was skipped gives None."""
        steps = [
            {"stmt": stmt(s), "condition": {"type": "ok", "step": i - 1} if i else None}
            for i, s in enumerate(sql)
        ]
        [r] = self.post([{"type": "batch", "batch": {"steps": steps}}])
        if failed(r):
            return [r] * len(sql)
        return [
            failure_of(e) if e else a and answer_of(a)
            for a, e in zip(r["result"]["step_results"], r["result"]["step_errors"])
        ]

    def run(self, sql):
        return self.send(sql)[0]

    def must(self, *sql):
        """Sends each statement in a request of its own. All must succeed. Gives the last one's rows."""
        for s in sql:
            a = self.run(s)
            if failed(a):
                raise RuntimeError(f"{short(s, 80)}: {a.code}: {a.message}")
        return a.rows


def told(a):
    """An answer in a few words."""
    return (
        f"{a.extended or a.code} ({short(a.message, 90)})"
        if failed(a)
        else "skipped"
        if a is None
        else f"ok {a.rows}"
        if a.rows
        else "ok"
    )


def check(trial, cases=("trigger",), options=()):
    """Runs trial(cluster, case) for each case that is named, on a database of that name. It gives (is_faulty, line)."""
    a = arguments([*cases, "control"], cases)
    with Cluster(a.binary, [*QUICK_STORE, *options]) as cluster:
        outcomes = [(case, *trial(cluster, case)) for case in a.cases]
    for case, is_faulty, line in outcomes:
        print(f"{case}: {'fault' if is_faulty else 'ok'}: {line}")
    shown = [o for o in outcomes if o[1]] or outcomes
    verdict(any(o[1] for o in outcomes), "; ".join(f"{case}: {line}" for case, _, line in shown))
