"""What the stress scripts share: a quick HTTP client, and load that records every request and checks it. Standard library only."""

import asyncio
import collections
import json
import random
import resource

from lab.clusters import now, plain, statement

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
IN_DOUBT = {"OUTCOME_UNKNOWN", "NO_ANSWER"}


def say(*x):
    print(*x, flush=True)


def pct(xs, p):
    return sorted(xs)[min(len(xs) - 1, int(len(xs) * p))] if xs else float("nan")


def spread(xs):
    return "n=%d p50=%.0f p99=%.0f max=%.0f ms" % (
        len(xs),
        pct(xs, 0.5) * 1e3,
        pct(xs, 0.99) * 1e3,
        pct(xs, 1) * 1e3,
    )


class Client:
    """Keeps connections to every gateway. Like a balancer that hashes on names, it skips a gateway that refuses connections or is in `out`."""

    def __init__(s, gateways, token):
        s.gateways, s.token, s.idle, s.out = list(gateways), token, collections.defaultdict(list), set()

    async def call(s, method, path, body=None, key=0, timeout=70, token=None):
        """(status, body). Status -1: never sent. Status 0: sent, and no answer."""
        data = b"" if body is None else json.dumps(body).encode()
        for i in range(len(s.gateways)):
            g = s.gateways[(key + i) % len(s.gateways)]
            if g in s.out:
                continue
            while s.idle[g] and (
                s.idle[g][-1][0].at_eof() or s.idle[g][-1][1].is_closing() or now() - s.idle[g][-1][2] > 15
            ):
                s.idle[g].pop()[1].close()
            if s.idle[g]:
                r, w, _ = s.idle[g].pop()
                break
            try:
                r, w = await asyncio.open_connection("127.0.0.1", int(g.rsplit(":", 1)[1]))
                break
            except OSError:
                pass
        else:
            return -1, {"code": "NOT_SENT"}
        w.write(
            f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token or s.token}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n".encode()
            + data
        )
        try:
            async with asyncio.timeout(timeout):
                head = (await r.readuntil(b"\r\n\r\n")).lower()
                at = head.find(b"content-length: ")
                if at > 0:
                    out = await r.readexactly(int(head[at + 16 : head.find(b"\r", at)]))
                elif b"chunked" in head:
                    out = b""
                    while n := int(await r.readline(), 16):
                        out += (await r.readexactly(n + 2))[:-2]
                    await r.readline()
                else:
                    out = b""
        except (OSError, EOFError, TimeoutError, ValueError):
            w.close()
            return 0, {"code": "NO_ANSWER"}
        if b"connection: close" in head:
            w.close()
        else:
            s.idle[g].append((r, w, now()))
        return int(head[9:12]), json.loads(out) if out else {}

    async def api(s, method, path, body=None, **k):
        return await s.call(method, "/api/v1/" + path, body, **k)

    async def sql(s, db, *sql, replica=False, **k):
        """(code, the last statement's rows or the message)."""
        k.setdefault("key", sum(db.encode()))
        st, b = await s.call(
            "POST",
            f"/db/{db}/{'replica/' * replica}v3/pipeline",
            {"requests": [{"type": "execute", "stmt": statement(x)} for x in sql] + [{"type": "close"}]},
            **k,
        )
        if st != 200:
            return b.get("code"), b.get("message", "")
        for r in b["results"]:
            if r["type"] == "error":
                return r["error"].get("code"), r["error"]["message"]
        return "OK", plain(b["results"][-2]["response"]["result"]["rows"])

    async def insist(s, db, *sql, limit=120):
        end = now() + limit
        while (r := await s.sql(db, *sql))[0] != "OK" and now() < end:
            await asyncio.sleep(0.5)
        return r


async def each(f, xs, width):
    xs, out = iter(xs), []

    async def work():
        for x in xs:
            out.append(await f(x))

    await asyncio.gather(*[work() for _ in range(width)])
    return out


class Ledgers:
    """Databases that each get numbered inserts, one at a time. Every request and answer is kept in `record`."""

    def __init__(s, client, count, prefix="w"):
        s.client, s.names, s.record, s.stop, s.born = (
            client,
            [f"{prefix}-{i}" for i in range(count)],
            [],
            False,
            now(),
        )

    def t(s):
        return now() - s.born

    async def create(s):
        async def one(db):
            st, b = await s.client.api("POST", "databases", {"name": db})
            assert st == 201, b
            r = await s.client.insist(db, "CREATE TABLE IF NOT EXISTS t (op INTEGER, pad BLOB)")
            assert r[0] == "OK", r

        await each(one, s.names, 128)

    def start(s, every=1.0, pad=100, timeout=70):
        async def write(db):
            await asyncio.sleep(random.random() * every)
            for op in range(10**6):
                if s.stop:
                    return
                t0 = s.t()
                code, got = await s.client.sql(
                    db, f"INSERT INTO t VALUES ({op}, randomblob({pad})) RETURNING rowid", timeout=timeout
                )
                s.record.append((t0, s.t(), db, op, code, got[0][0] if code == "OK" else got))
                await asyncio.sleep(max(t0 + every - s.t(), 0 if code == "OK" else 0.2))

        s.tasks = [asyncio.create_task(write(db)) for db in s.names]

    async def end(s):
        s.stop = True
        await asyncio.gather(*s.tasks)

    def behind(s, since):
        """The databases with no acknowledged commit that was sent after `since`."""
        return set(s.names) - {e[2] for e in s.record if e[0] > since and e[4] == "OK"}

    def line(s, a=0, b=1e9):
        es = [e for e in s.record if a <= e[1] < b]
        return (
            spread([e[1] - e[0] for e in es if e[4] == "OK"])
            + " "
            + str(dict(collections.Counter(e[4] for e in es if e[4] != "OK")))
        )

    async def audit(s, cold=True):
        """Reads every database from cold. It must hold each acknowledged insert once, at the rowid that its answer gave, and no refused one."""
        by = collections.defaultdict(list)
        wrong, unread = [], []
        for e in s.record:
            by[e[2]].append(e)

        async def one(db):
            if cold:
                await s.client.api("POST", f"databases/{db}/suspend", {"evict": True})
            code, rows = await s.client.insist(
                db, "SELECT coalesce(group_concat(op || ':' || rowid), '') FROM t", limit=30
            )
            if code != "OK":
                return unread.append((db, code, rows))
            pairs = [tuple(map(int, p.split(":"))) for p in rows[0][0].split(",") if p]
            have = dict(pairs)
            if len(have) != len(pairs):
                wrong.append((db, "twice"))
            for _, _, _, op, code, got in by[db]:
                if code == "OK" and have.get(op) != got:
                    wrong.append((db, op, "lost"))
                if code != "OK" and code not in IN_DOUBT and op in have:
                    wrong.append((db, op, "refused, and committed", code))

        await each(one, s.names, 200)
        say(
            f"audit: {sum(e[4] == 'OK' for e in s.record)} acknowledged commits in {len(s.names)} databases, {len(wrong)} wrong, {len(unread)} unreadable",
            wrong[:5],
            unread[:2],
        )
        return wrong + unread
