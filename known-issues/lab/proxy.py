"""A TCP proxy that can be restarted."""

import socket
import threading
from contextlib import suppress


def end(*sockets):
    for it in sockets:
        with suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def pump(source, sink):
    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    end(source, sink)


class Proxy:
    """It stands before one gateway. From `stop` until `start` it closes every connection, and keeps its port."""

    def __init__(self, url):
        self.gateway, self.sockets, self.is_up = ("127.0.0.1", int(url.rsplit(":", 1)[1])), [], True
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            if not self.is_up:
                client.close()
                continue
            pair = client, socket.create_connection(self.gateway)
            self.sockets += pair
            for ends in pair, pair[::-1]:
                threading.Thread(target=pump, args=ends, daemon=True).start()

    def stop(self):
        self.is_up = False
        end(*self.sockets)

    def start(self):
        self.is_up = True
