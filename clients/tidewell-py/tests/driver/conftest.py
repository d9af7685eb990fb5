import os
import sqlite3
import threading
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from cluster import running

import tidewell


@pytest.fixture(scope="session")
def cluster():
    with running(os.environ["TIDEWELL_BINARY"]) as started:
        yield started


@pytest.fixture
def place(cluster):
    """A new database's URL and token. It has the table `t`."""
    url, token = cluster.create()
    with closing(tidewell.connect(url, token)) as db:
        db.execute("CREATE TABLE t (n UNIQUE)")
    return url, token


@pytest.fixture
def db(place):
    with closing(tidewell.connect(*place)) as db:
        yield db


@pytest.fixture
def stored(place):
    def read():
        with closing(tidewell.connect(*place)) as db:
            return [n for (n,) in db.execute("SELECT n FROM t ORDER BY n")]

    return read


class Relay(BaseHTTPRequestHandler):
    """A proxy. Each request meets the next of `faults`, and its body is added to `seen`."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.seen.append(body.decode())
        fault = self.server.faults.pop(0) if self.server.faults else None
        if fault == "refused":
            return self.answer(429, b'{"code":"OVERLOADED","message":"it is busy"}', "1")
        if fault == "silence":
            return self.rfile.read()
        if fault != "lost request":
            with closing(HTTPConnection(self.server.gateway)) as gateway:
                gateway.request("POST", self.path, body, {**self.headers, "Via": "1.1 relay"})
                reply = gateway.getresponse()
                data = reply.read()
        if fault == "bad gateway":
            self.answer(502, b"<html>")
        elif fault:
            self.close_connection = True
        else:
            self.answer(reply.status, data)

    def answer(self, status, data, retry_after="0"):
        head = f"HTTP/1.1 {status} \r\nRetry-After: {retry_after}\r\nContent-Length: {len(data)}\r\n\r\n"
        self.wfile.write(head.encode() + data)


@pytest.fixture
def relay(place):
    url, token = place
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        server.gateway, server.faults, server.seen = urlsplit(url).netloc, [], []
        server.place = url.replace(server.gateway, f"127.0.0.1:{server.server_port}"), token
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def code():
    """Gives the code of the error that a call raises."""

    def of(call, *arguments):
        with pytest.raises(sqlite3.Error) as raised:
            call(*arguments)
        return raised.value.code

    return of
