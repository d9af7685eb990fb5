"""One stream of the libSQL protocol, on one HTTP connection."""

import json
import math
import selectors
from base64 import b64decode, b64encode
from collections.abc import Mapping, Sequence
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]
Parameters = Sequence[Any] | Mapping[str, Any] | None

_CONNECTIONS: dict[str, type[HTTPConnection]] = {
    "http": HTTPConnection,
    "https": HTTPSConnection,
    "libsql": HTTPSConnection,
}


def _encode(value: Any) -> Json:
    match value:
        case None:
            return {"type": "null"}
        case int() if -(2**63) <= value < 2**63:
            return {"type": "integer", "value": str(int(value))}
        case float() if math.isfinite(value):
            return {"type": "float", "value": value}
        case str():
            return {"type": "text", "value": value}
        case bytes() | bytearray() | memoryview():
            return {"type": "blob", "base64": b64encode(value).decode()}
    raise ValueError(
        f"a parameter must be None, a 64-bit int, a finite float, a str or bytes, and this {type(value).__name__} isn't"
    )


def decode(value: Json) -> Any:
    match value["type"]:
        case "integer":
            return int(value["value"])
        case "float":
            return float(value["value"])
        case "blob":
            return b64decode(value["base64"] + "==")
    return value.get("value")


def execute(sql: str, parameters: Parameters = ()) -> Json:
    """The request that runs a statement."""
    if isinstance(parameters, Mapping):
        arguments = {"named_args": [{"name": name, "value": _encode(value)} for name, value in parameters.items()]}
    else:
        arguments = {"args": [_encode(value) for value in (() if parameters is None else parameters)]}
    return {"type": "execute", "stmt": {"sql": sql, **arguments}}


def response(result: Json) -> Any:
    """Raises the result's error, if it has one."""
    if result["type"] != "ok":
        raise ValueError("{code}: {message}".format_map(result["error"]))
    return result["response"]


class Stream:
    def __init__(self, url: str, auth_token: str) -> None:
        parts = urlsplit(url)
        if parts.scheme not in _CONNECTIONS or not parts.hostname:
            raise ValueError("the URL must begin with http://, https:// or libsql://, and name a host")
        connection = _CONNECTIONS[parts.scheme]
        self._connection = connection(parts.hostname, parts.port or connection.default_port)
        self._path = f"{parts.path.rstrip('/')}/v3/pipeline"
        # With these, in this order, a gateway frees the transaction's lock as soon as the connection is lost.
        self._headers = {
            "Authorization": f"Bearer {auth_token.strip()}",
            "x-libsql-client-version": "tidewell-python",
            "Host": parts.netloc,
        }
        self.baton: str | None = None

    def send(self, *requests: Json) -> list[Json]:
        body = json.dumps({"baton": self.baton, "requests": requests}, ensure_ascii=False, separators=(",", ":"))
        try:
            self._notice_hang_up()
            self._connection.request("POST", self._path, body.encode(), self._headers)
            reply = self._connection.getresponse()
            data = reply.read()
        except (OSError, HTTPException) as error:
            self.close()
            raise ValueError(f"http error: {error!r}") from error
        if reply.status != 200:
            raise ValueError(f"status {reply.status}: {data.decode(errors='replace')}")
        answer = json.loads(data)
        self.baton = answer["baton"]
        return list(answer["results"])

    def close(self) -> None:
        """Closes the connection. A later request makes another."""
        self._connection.close()

    def _notice_hang_up(self) -> None:
        """A proxy may have closed the connection while it was idle."""
        if self._connection.sock is not None:
            with selectors.DefaultSelector() as selector:
                selector.register(self._connection.sock, selectors.EVENT_READ)
                if selector.select(0):
                    self.close()
