"""After an embedded replica's BEGIN has failed, its later writes succeed and are never committed.

A Python libsql replica in autocommit mode sends BEGIN. The server opens the transaction, and the client then pulls, as it does
after every statement. That pull fails, so BEGIN raises an error. The application has no transaction to roll back, as far as it
knows, and goes on with three single writes.

- `cursor`: there is no fault. The application is going through a query's rows, and the pull crosses a multiple of 64 commits,
  where the client needs a checkpoint.
- `dropped`: a proxy drops the connection of that one pull.

Now: each write succeeds, inside the transaction that the server still has open. None is ever committed.
Right: each write that succeeds is stored. It would also be right for them to fail.
`control` has no open cursor, and drops a pull of sync() instead. It needs: pip install libsql==0.1.11
"""

import select
import socket
import threading
import time

from lab.clients import database
from lab.outcome import arguments, broken
from lab.sync import Copy, judge, need_libsql

a = arguments(["cursor", "dropped", "control"], ["cursor", "dropped"])
need_libsql()


def dropper(url, armed):
    """A TCP proxy that ends the connection of the next request for frames, once for each item in `armed`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(client):
        with client, socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1]))) as gateway:
            while True:
                source = select.select([client, gateway], [], [])[0][0]
                data = source.recv(1 << 16)
                if not data or armed and data.startswith(b"GET") and b"/sync/" in data and armed.pop():
                    return
                (gateway if source is client else client).sendall(data)

    def serve():
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def case(C, name):
    token, armed = (
        database(
            C, name, "CREATE TABLE t (n)", "CREATE TABLE other (n)", "INSERT INTO other VALUES (1), (2), (3)"
        ),
        [],
    )
    copy = Copy(
        "py-libsql",
        f"{C.root}/{name}.db",
        f"{dropper(C.gateways[0], armed)}/db/{name}",
        token,
        isolation_level=None,
    )
    copy.pull()

    def run(sql):
        return copy.tries("eval", f'db.execute("{sql}") and None')

    copy.ask(
        "eval",
        'globals().update(cursor=db.execute("SELECT * FROM other")) or cursor.fetch'
        + ("one()" if name == "cursor" else "all()"),
    )
    C.must(name, *["INSERT INTO other VALUES (1)"] * 64)
    armed += [True] * (name != "cursor")
    began = copy.tries("pull") if name == "control" else run("BEGIN")
    if armed:
        broken("no pull was dropped")
    if name == "cursor":
        copy.tries("eval", "cursor.fetchall()")
    if name != "control" and not began:
        run("COMMIT")
    done = [run(f"INSERT INTO t VALUES ({i})") for i in range(3)].count(None)
    copy.close()
    time.sleep(1)
    stored = C.must(name, "SELECT count(*) FROM t")[0][0]
    print(f"{name}: the call gave {began}; {done} writes then succeeded, and the server has {stored}")
    if stored < done:
        return f"{done} writes succeeded, and {stored} are stored"


judge(a, case, "acknowledged writes are lost", "each write that succeeded is stored")
