import asyncio
import math
import socket
import sqlite3
import ssl
import subprocess
import threading
from contextlib import aclosing, closing, suppress
from pathlib import Path

import pytest

import tidewell
import tidewell.aio


@pytest.fixture
def place(cluster):
    url, token = cluster.create(row_changes=True)
    with closing(tidewell.connect(url, token)) as db:
        db.executescript("CREATE TABLE jobs (id INTEGER PRIMARY KEY, type); INSERT INTO jobs VALUES (1, 'blob')")
    return url, token


def rows(batch):
    return [change.get("after") for transaction in batch.transactions for change in transaction["changes"]]


def test_it_gives_a_snapshot_and_then_exact_values(place, db):
    with closing(tidewell.changes(*place)) as feed:
        snapshot = next(feed)
        assert rows(snapshot) == [None, {"id": 1, "type": "blob"}]
        db.executescript(f"INSERT INTO jobs VALUES (2, 9e999), ({2**60}, x'00ff')")
        batch = next(feed)
    assert rows(batch) == [{"id": 2, "type": math.inf}, {"id": 2**60, "type": b"\0\xff"}]
    assert (batch.position, batch.more) == (db.position, False)
    assert next(tidewell.changes(*place, cursor=snapshot.cursor)) == batch


def test_it_raises_what_no_retry_would_cure(place, cluster, code):
    cursor = next(tidewell.changes(*place)).cursor
    assert code(next, tidewell.changes(*cluster.create(row_changes=True), cursor=cursor)) == "START_AFRESH"
    assert code(next, tidewell.changes(*cluster.create())) == "FEED_OFF"
    with pytest.raises(sqlite3.ProgrammingError):
        next(tidewell.changes(*place, tables="jobs"))


def test_the_manuals_example_runs(place, db):
    manual = (Path(__file__).parents[4] / "docs/changes.md").read_text()
    example, started = manual.split("```python\n")[1].split("```")[0], []

    def save(cursor):
        if started:
            raise InterruptedError
        db.executescript("INSERT INTO jobs VALUES (2, 'mail')")

    names = {"url": place[0], "token": place[1], "saved": None, "save": save, "start": started.append}
    with pytest.raises(InterruptedError):
        exec(example, names)  # noqa: S102
    assert started == [{"id": 2, "type": "mail"}]


def test_asyncio_waits_for_a_change_and_can_be_cancelled(place):
    async def follow():
        async with aclosing(tidewell.aio.changes(*place)) as feed, tidewell.aio.connect(*place) as db:
            await anext(feed)
            batch, _ = await asyncio.gather(anext(feed), db.execute("UPDATE jobs SET type = 'sms'"))
            assert rows(batch) == [{"id": 1, "type": "sms"}]
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(feed), 0.05)

    asyncio.run(follow())


def test_a_certificate_that_is_not_trusted_is_no_outage(tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway"]
    subprocess.run([*command, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)

    def answer_once(listener):
        with listener, suppress(OSError):
            context.wrap_socket(listener.accept()[0], server_side=True)

    listener = socket.create_server(("127.0.0.1", 0))
    url = f"https://127.0.0.1:{listener.getsockname()[1]}/db/shop/"
    threading.Thread(target=answer_once, args=[listener]).start()
    with pytest.raises(tidewell.OperationalError, match="CERTIFICATE_VERIFY_FAILED"):
        next(tidewell.changes(url, "token", timeout=5))
