"""While a gateway is paused, a client of HTTP/2 begins 300 requests on one connection, and cancels them.

Now: the gateway ends the connection, so a call that was waiting on it gets no answer. A browser sends such a call again.
Right: that call is answered. `control` cancels 200. It needs `openssl`."""

import subprocess

from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, broken, verdict

CLIENT = """
const [url, cert, token, pid, hundreds] = process.argv.slice(1);
const session = require("http2").connect(url, { ca: require("fs").readFileSync(cert) }).on("error", () => {});
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const ask = (path, signal) =>
  session.request({ ":path": path, authorization: `Bearer ${token}` }, { signal }).on("error", () => {});
const text = (stream) => require("stream/consumers").text(stream).catch(() => "");
(async () => {
  const { cursor } = JSON.parse(await text(ask("/db/shop/changes")));
  const kept = text(ask(`/db/shop/changes?wait_ms=5000&cursor=${cursor}`));
  process.kill(Number(pid), "SIGSTOP");
  for (let left = hundreds; left > 0; left--) {
    const stops = Array.from({ length: 100 }, () => new AbortController());
    for (const stop of stops) ask("/health", stop.signal);
    await sleep(100);
    for (const stop of stops) stop.abort();
    await sleep(100);
  }
  process.kill(Number(pid), "SIGCONT");
  console.log((await kept).includes("cursor") ? "was answered" : "got no answer");
  session.destroy();
})();
"""

a = arguments(["many", "control"], ["many"])
with Cluster(a.binary, [*QUICK_STORE, "--gateways", "2"]) as C:
    C.create("shop", "CREATE TABLE t (x)", row_changes=True)
    cert, key = C.root + "/cert.pem", C.root + "/key.pem"
    subject = ["-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"]
    make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", cert]
    subprocess.run([*make, *subject], check=True, capture_output=True)
    name, url = C.role("gateway")[1], C.gateways[1].replace("http:", "https:")
    node = C.nodes[name]
    node["command"] = [it.replace(C.gateways[1], url) for it in node["command"] if it != "--plain-http"]
    C.kill(name)
    C.start(name, extra=["--tls-cert", cert, "--tls-key", key])
    retry = ["--retry", "60", "--retry-delay", "1", "--retry-all-errors"]
    health = ["curl", "-sf", "--noproxy", "*", "--cacert", cert, *retry, url + "/health"]
    if subprocess.run(health, capture_output=True).returncode:
        broken("the gateway did not start with TLS")
    words = [url, cert, C.token, str(node["pid"]), "3" if "many" in a.cases else "2"]
    said = subprocess.check_output(["node", "-e", CLIENT, "--", *words], text=True, timeout=120).strip()
verdict(said != "was answered", f"the waiting call {said}")
