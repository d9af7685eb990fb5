"""A small in-memory S3 on loopback. `hook(method, key, query, headers)` may answer in its place with (status, body)."""

import collections
import email.utils
import hashlib
import re
import threading
import time
import urllib.parse
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def error(code, more=""):
    return f'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>{code}</Code><Message>{code}</Message>{more}</Error>'.encode()


def stored(data):
    return data, time.time(), f'"{hashlib.md5(data).hexdigest()}"'


class Mock:
    def __init__(self, objects=None):
        self.objects = {} if objects is None else objects
        self.uploads, self.hook, self.count, self.deleted = {}, None, collections.Counter(), set()
        mock = self

        class H(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def send(self, status, body=b"", **headers):
                self.send_response(status)
                for k, v in {"Content-Length": len(body), "ETag": '"e"', **headers}.items():
                    self.send_header(k.replace("_", "-"), str(v))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body)

            def serve(self):
                url = urllib.parse.urlparse(self.path)
                q = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                key = urllib.parse.unquote(url.path).split("/", 2)[2] if url.path.count("/") > 1 else ""
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                m, o = self.command, mock.objects
                mock.count["LIST" if m == "GET" and not key else m] += 1
                answer = mock.hook and mock.hook(m, key, q, self.headers)
                if answer:
                    return self.send(*answer)
                tag = o[key][2] if key in o else None
                if (
                    self.headers.get("If-Match", tag) != tag
                    or m in ("PUT", "POST")
                    and tag
                    and self.headers.get("If-None-Match") == "*"
                ):
                    return self.send(412, error("PreconditionFailed"))
                if m == "GET" and not key:
                    after = q.get("continuation-token") or q.get("start-after", "")
                    keys = sorted(k for k in list(o) if k.startswith(q.get("prefix", "")) and k > after)
                    page = [(k, o.get(k)) for k in keys[:1000]]
                    rows = "".join(
                        f"<Contents><Key>{k}</Key><Size>{len(v[0])}</Size><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(v[1]))}</LastModified></Contents>"
                        for k, v in page
                        if v
                    )
                    more = (
                        f"<NextContinuationToken>{page[-1][0]}</NextContinuationToken>"
                        if len(keys) > 1000
                        else ""
                    )
                    return self.send(200, f"<ListBucketResult>{rows}{more}</ListBucketResult>".encode())
                if m in ("GET", "HEAD"):
                    if key not in o:
                        return self.send(404, error("NoSuchKey"))
                    data, r = o[key][0], re.match(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))
                    about = {"ETag": tag, "Last_Modified": email.utils.formatdate(o[key][1], usegmt=True)}
                    if not r:
                        return self.send(200, data, **about)
                    a, b = (
                        (int(r[1]), min(int(r[2] or len(data)), len(data) - 1))
                        if r[1]
                        else (max(0, len(data) - int(r[2])), len(data) - 1)
                    )
                    if a >= len(data):
                        return self.send(416, error("InvalidRange"))
                    return self.send(
                        206, data[a : b + 1], Content_Range=f"bytes {a}-{b}/{len(data)}", **about
                    )
                if m == "POST" and "delete" in q:
                    keys = re.findall(r"<Key>(.*?)</Key>", body.decode())
                    mock.deleted.update(k for k in keys if o.pop(k, None))
                    return self.send(
                        200,
                        (
                            "<DeleteResult>"
                            + "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys)
                            + "</DeleteResult>"
                        ).encode(),
                    )
                if m == "POST" and "uploads" in q:
                    u = uuid.uuid4().hex
                    mock.uploads[u] = {}
                    return self.send(
                        200,
                        f"<InitiateMultipartUploadResult><UploadId>{u}</UploadId></InitiateMultipartUploadResult>".encode(),
                    )
                if "uploadId" in q:
                    if q["uploadId"] not in mock.uploads:
                        return self.send(404, error("NoSuchUpload"))
                    if m == "PUT":
                        mock.uploads[q["uploadId"]][int(q["partNumber"])] = body
                        return self.send(200)
                    parts = mock.uploads.pop(q["uploadId"])
                    if m == "DELETE":
                        return self.send(204)
                    o[key] = stored(b"".join(parts[n] for n in sorted(parts)))
                    return self.send(
                        200,
                        b'<CompleteMultipartUploadResult><ETag>"e"</ETag></CompleteMultipartUploadResult>',
                    )
                if m == "DELETE":
                    o.pop(key, None) and mock.deleted.add(key)
                    return self.send(204)
                if source := self.headers.get("x-amz-copy-source"):
                    source = urllib.parse.unquote(source).lstrip("/").split("/", 1)[1]
                    if source not in o:
                        return self.send(404, error("NoSuchKey"))
                    o[key] = (o[source][0], time.time(), o[source][2])
                    return self.send(200, b'<CopyObjectResult><ETag>"e"</ETag></CopyObjectResult>')
                o[key] = stored(body)
                self.send(200, ETag=o[key][2])

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        class S(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_):
                pass

        self.server = S(("127.0.0.1", 0), H)
        self.port = self.server.server_address[1]
        self.url = f"http://127.0.0.1:{self.port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
