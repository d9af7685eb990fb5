"""A cluster of its own for a suite."""

import json
import subprocess
import tempfile
import urllib.request
import uuid
from contextlib import contextmanager
from pathlib import Path


class Cluster:
    def __init__(self, folder):
        self.described = json.loads(Path(folder, "cluster.json").read_text())

    def call(self, path, body):
        headers = {"Authorization": f"Bearer {self.described['admin_token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.described['url']}/api/v1/{path}", json.dumps(body).encode(), headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return json.load(answer)

    def create(self, **settings):
        """Gives a new database's URL and token."""
        name = f"d{uuid.uuid4().hex}"
        self.call("databases", {"name": name, **settings})
        token = self.call(f"databases/{name}/tokens", {"access": "read_write"})["token"]
        return f"{self.described['url']}/db/{name}/", token


def for_sqlalchemy(url, token):
    return url.replace("http://", f"sqlite+tidewell://:{token}@")


@contextmanager
def running(binary):
    sizes = ["--computes", "1", "--log-nodes", "3", "--page-servers", "1", "--catalog-nodes", "1"]
    store = ["--store-latency-ms", "0..1", "--store-error-rate", "0"]
    with tempfile.TemporaryDirectory() as folder:
        command = [binary, "up", "--dir", folder, "--port", "0", *sizes, *store]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert any("answers at" in line for line in process.stdout), "the cluster didn't start"
                yield Cluster(folder)
            finally:
                process.terminate()
