"""Carries the traffic between one test cluster's nodes on loopback, and holds back chosen directions until they heal.
Reads a line of JSON {name: port}, answers with its own ports, and then takes lines of {"pids": {name: pid}, "cuts": [[from, to]]}."""

import asyncio
import json
import os
import sys

pids, cuts, changed, table = {}, set(), None, {}


def caller(port, own):
    """Which node owns the socket from `port` to `own`."""
    if (port, own) not in table:
        owner = {}
        for name, pid in pids.items():
            try:
                fds = os.listdir(f"/proc/{pid}/fd")
            except OSError:
                continue
            for fd in fds:
                try:
                    owner[os.readlink(f"/proc/{pid}/fd/{fd}")] = name
                except OSError:
                    pass
        for f in map(str.split, list(open("/proc/net/tcp"))[1:]):
            if f"socket:[{f[9]}]" in owner:
                table[int(f[1][-4:], 16), int(f[2][-4:], 16)] = owner[f"socket:[{f[9]}]"]
    return table.setdefault((port, own), "?")


async def serve(name, port, r, w):
    key = w.get_extra_info("peername")[1], w.get_extra_info("sockname")[1]
    table.pop(key, None)
    try:
        r2, w2 = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return w.transport.abort()

    async def pump(r, w, out):
        try:
            while True:
                data = await r.read(1 << 18)
                while cuts and ((caller(*key), name) if out else (name, caller(*key))) in cuts:
                    await changed.wait()
                if not data:
                    break
                w.write(data)
                await w.drain()
        except OSError:
            pass
        w.close()

    await asyncio.gather(pump(r, w2, True), pump(r2, w, False))


async def main():
    global pids, cuts, changed
    changed = asyncio.Event()
    ports = {}

    def line():
        return asyncio.to_thread(sys.stdin.readline)

    servers = []
    for name, port in json.loads(await line()).items():
        servers.append(
            await asyncio.start_server(lambda r, w, n=name, p=port: serve(n, p, r, w), "127.0.0.1", 0)
        )
        ports[name] = servers[-1].sockets[0].getsockname()[1]
    print(json.dumps(ports), flush=True)
    while entry := await line():
        entry = json.loads(entry)
        pids, cuts = entry["pids"], set(map(tuple, entry["cuts"]))
        old, changed = changed, asyncio.Event()
        old.set()
    os._exit(0)


asyncio.run(main())
