"""One HTTP connection to a gateway. It is made at the first request, and again after any failure."""

import selectors
import socket
import ssl
from contextlib import suppress
from functools import cache
from http.client import HTTPConnection, HTTPMessage, HTTPSConnection
from sqlite3 import ProgrammingError
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from ._version import __version__

_HAS_TLS = {"http": False, "ws": False, "https": True, "wss": True, "libsql": True}
_CONNECT_TIMEOUT_S = 10
# With these, a peer that has vanished is noticed within a minute, however long a statement may run.
_KEEPALIVE = {"TCP_KEEPIDLE": 30, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 3}
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

_tls_context = cache(ssl.create_default_context)
_inherited: list[HTTPConnection] = []


class _Connection(HTTPConnection):
    """Writes a request's head together with its body, since each write wakes the gateway."""

    _body = b""

    def endheaders(self, message_body: Any = None, *, encode_chunked: bool = False) -> None:
        self._body = message_body or b""
        super().endheaders()

    def send(self, data: Any) -> None:
        body, self._body = self._body, b""
        super().send(data + body)


class _TlsConnection(_Connection, HTTPSConnection):
    pass


class Http:
    def __init__(self, url: str, auth_token: str | None, timeout_s: float | None) -> None:
        parts = urlsplit(url.strip())
        if parts.scheme not in _HAS_TLS or not parts.hostname:
            raise ProgrammingError("the URL must begin with http://, https:// or libsql://, and name a host")
        query = dict(parse_qsl(parts.query))
        token = query.pop("authToken", "")
        if query or parts.username is not None:
            raise ProgrammingError("the URL may have no user, and no parameter but authToken")
        self._host, self._port, self._has_tls = parts.hostname, parts.port, _HAS_TLS[parts.scheme]
        self._connection = self._new_connection()
        self._timeout_s = timeout_s
        self._path = parts.path.rstrip("/")
        token = (auth_token or token).strip()
        if not (token.isascii() and token.isprintable()):
            raise ProgrammingError("the token has a character that no token has")
        # With these, in this order, a gateway frees a transaction's lock as soon as the connection is lost.
        self._headers = {
            **({"Authorization": f"Bearer {token}"} if token else {}),
            "x-libsql-client-version": f"tidewell-py-{__version__}",
            "Host": parts.netloc,
        }

    def _new_connection(self) -> HTTPConnection:
        if self._has_tls:
            return _TlsConnection(self._host, self._port or 443, timeout=_CONNECT_TIMEOUT_S, context=_tls_context())
        return _Connection(self._host, self._port or 80, timeout=_CONNECT_TIMEOUT_S)

    @property
    def is_open(self) -> bool:
        return self._connection.sock is not None

    def open(self) -> None:
        """Connects, unless it has a connection that the other side hasn't closed. It sends no request."""
        if self._connection.sock is not None:
            with _Selector() as selector:
                selector.register(self._connection.sock, selectors.EVENT_READ)
                if not selector.select(0):
                    return
            self.close()
        self._connection.connect()
        sock = self._connection.sock
        sock.settimeout(self._timeout_s)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEPALIVE.items():
            if hasattr(socket, name):
                sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

    def post(self, body: bytes, min_position: int | None) -> tuple[int, HTTPMessage, bytes]:
        extra = {} if min_position is None else {"Tidewell-Min-Position": str(min_position)}
        self._connection.request("POST", f"{self._path}/v3/pipeline", body, self._headers | extra)
        return self._reply()

    def get(self, path: str) -> tuple[int, HTTPMessage, bytes]:
        self._connection.request("GET", f"{self._path}/{path}", headers=self._headers)
        return self._reply()

    def _reply(self) -> tuple[int, HTTPMessage, bytes]:
        reply = self._connection.getresponse()
        return reply.status, reply.headers, reply.read()

    def interrupt(self) -> None:
        """Makes another thread's request fail."""
        if (sock := self._connection.sock) is not None:
            with suppress(OSError):
                socket.socket.shutdown(sock, socket.SHUT_RDWR)

    def close(self) -> None:
        self._connection.close()

    def leave_to_parent(self) -> None:
        """For a child process. An answer that the parent was reading holds a lock, so it must not be closed."""
        inherited, self._connection = self._connection, self._new_connection()
        if inherited.sock is not None:
            socket.close(inherited.sock.detach())
        _inherited.append(inherited)
