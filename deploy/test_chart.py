"""Runs the chart's pods as processes on loopback: `python3 deploy/test_chart.py target/debug/tidewell`.

It needs helm and PyYAML. Each pod gets an address of its own in place of its name, and folders in place of its volumes.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import yaml

BINARY = Path(sys.argv[1]).resolve()
CHART = Path(__file__).parent / "chart"
NET = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
STORE = f"{NET}.250:7100"
PATIENCE_S = 120
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def helm(verb, *words, public_url):
    values = f"image=tidewell,roleSecrets=keys,publicUrl={public_url},store.url=http://{STORE}"
    values += ",store.bucket=pages,roles.gateway.drainSeconds=1"
    command = ["helm", verb, "--set", values, *words]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def refusal(setting):
    try:
        helm("template", "tw", CHART, "--set", setting, public_url="https://db.example.com")
    except subprocess.CalledProcessError as error:
        return error.stderr
    return ""


def check_refusals():
    assert "set store.bucket" in refusal("store.bucket=")
    assert "set roleSecrets" in refusal("roleSecrets=")
    assert not refusal("roleSecrets=,credentialsSecret=keys")
    accounts = helm("template", "tw", CHART, "--set", "serviceAccountName=keys", public_url="http://tw")
    assert [accounts.count(f'serviceAccountName: "{name}"') for name in ("keys", "default")] == [4, 1]
    for unsafe in "serviceType=LoadBalancer", "serviceType=NodePort":
        assert "plain HTTP" in refusal(unsafe), unsafe
        assert not refusal(f"{unsafe},tlsSecret=certificate"), unsafe
    for host in "db.example.com", "8.8.8.8:80", "10.0.0.1.example.com":
        assert "plain HTTP" in refusal(f"publicUrl=http://{host}"), host
    for host in "tw", "tw.default.svc", "tw.default.svc.cluster.local:80/", "10.0.0.1:80":
        assert not refusal(f"publicUrl=http://{host}"), host
    assert all("--zone-required" in container["args"] for _, _, container in pods("http://tw"))
    assert "--zone" not in helm("template", "tw", CHART, "--set", "zones=false", public_url="http://tw")


def pods(public_url):
    for document in yaml.safe_load_all(helm("template", "tw", CHART, public_url=public_url)):
        if document and document["kind"] == "StatefulSet":
            for index in range(document["spec"]["replicas"]):
                pod = document["spec"]["template"]["spec"]
                container = pod["containers"][0] | {"secret": pod["volumes"][0]["secret"]["secretName"]}
                yield f"{document['metadata']['name']}-{index}", index, container


def answers(url):
    try:
        return OPENER.open(url, timeout=5).status == 200
    except OSError:
        return False


class Cluster:
    def __init__(self, folder):
        self.folder, self.processes = folder, {}
        self.addresses = {name: f"{NET}.{at + 1}" for at, (name, _, _) in enumerate(pods("http://none"))}
        self.url = f"http://{self.addresses['tw-gateway-0']}:7100"
        self.pods = {name: (index, container) for name, index, container in pods(self.url)}
        self.credentials = folder / "credentials/credentials.json"

    def spawn(self, name, words):
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([BINARY, *words], stdout=log, stderr=log)

    def start(self, name):
        index, container = self.pods[name]
        fields = {
            "metadata.name": name,
            "spec.nodeName": f"machine-{index}",
            "metadata.labels['topology.kubernetes.io/zone']": "abc"[index % 3],
        }
        sources = {it["name"]: it["valueFrom"].get("fieldRef") for it in container["env"]}
        variables = {name: fields[source["fieldPath"]] for name, source in sources.items() if source}
        secret = self.credentials.with_suffix(".roles") / container["secret"].removeprefix("keys-")
        volumes = {"data": self.folder / name, "credentials": secret}

        def expand(word):
            word = re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word)
            word = re.sub(r"([\w-]+)\.tw-nodes\.default\.svc", lambda found: self.addresses[found[1]], word)
            for mount in container["volumeMounts"]:
                word = word.replace(f"={mount['mountPath']}/", f"={volumes[mount['name']]}/")
            return word.replace("0.0.0.0", self.addresses[name])

        self.spawn(name, map(expand, container["args"]))

    def wait_for(self, name):
        container = self.pods[name][1]
        ports = {it["name"]: it["containerPort"] for it in container["ports"]}
        until = time.monotonic() + PATIENCE_S
        for probe in (container[kind]["httpGet"] for kind in ("livenessProbe", "readinessProbe")):
            while not answers(f"http://{self.addresses[name]}:{ports[probe['port']]}{probe['path']}"):
                assert self.processes[name].poll() is None, f"{name} has ended"
                assert time.monotonic() < until, f"{name} never passed {probe['path']}"
                time.sleep(0.1)

    def run(self, *words):
        token = json.loads(self.credentials.read_text())["admin_token"]
        environment = {**os.environ, "TIDEWELL_URL": self.url, "TIDEWELL_TOKEN": token}
        return subprocess.check_output([BINARY, *words], env=environment, text=True)


def check(cluster):
    subprocess.check_output([BINARY, "credentials", "--roles", cluster.credentials])
    store = f"node store --name store --listen {STORE} --credentials {cluster.credentials}"
    cluster.spawn("store", [*store.split(), "--data-dir", cluster.folder / "store"])
    for step in cluster.start, cluster.wait_for:
        for name in cluster.pods:
            step(name)
    cluster.run("db", "create", "shop")
    cluster.run("sql", "shop", "CREATE TABLE t (n)")
    # An update replaces one pod of each role at the same time.
    for index in 1, 0:
        names = [name for name in cluster.pods if name.endswith(f"-{index}")]
        for name in names:
            cluster.processes[name].terminate()
        for name in names:
            assert cluster.processes[name].wait(2 * PATIENCE_S) == 0, name
            cluster.start(name)
        for name in names:
            cluster.wait_for(name)
        cluster.run("sql", "shop", f"INSERT INTO t VALUES ({1000 + index})")
    assert "2001" in cluster.run("sql", "shop", "SELECT sum(n) FROM t")
    check_scaling(cluster)


def check_scaling(cluster):
    """The autoscaler's metric exists, and a compute can be scaled away and come back with an empty disk."""
    manifests = helm("template", "tw", CHART, "--set", "autoscaler.enabled=true", public_url=cluster.url)
    by_name = {(it["kind"], it["metadata"]["name"]): it["spec"] for it in yaml.safe_load_all(manifests) if it}
    scaler = by_name["HorizontalPodAutoscaler", "tw-compute"]
    assert "replicas" not in by_name[scaler["scaleTargetRef"]["kind"], scaler["scaleTargetRef"]["name"]]
    upgrade = helm(
        "template", "tw", CHART, "--is-upgrade", "--set", "autoscaler.enabled=true", public_url=cluster.url
    )
    sets = {
        it["metadata"]["name"]: it["spec"]
        for it in yaml.safe_load_all(upgrade)
        if it and it["kind"] == "StatefulSet"
    }
    assert sets["tw-compute"]["replicas"] == scaler["minReplicas"]
    name = json.loads(cluster.run("db", "show", "shop", "--json"))["compute"]
    metrics = OPENER.open(f"http://{cluster.addresses[name]}:9100/metrics", timeout=5).read().decode()
    assert f"\n{scaler['metrics'][0]['pods']['metric']['name']} " in metrics
    cluster.processes[name].terminate()
    assert cluster.processes[name].wait(2 * PATIENCE_S) == 0, name
    shutil.rmtree(cluster.folder / name)
    cluster.run("sql", "shop", "INSERT INTO t VALUES (1000)")
    cluster.start(name)
    cluster.wait_for(name)
    assert "3001" in cluster.run("sql", "shop", "SELECT sum(n) FROM t")


check_refusals()
for tls in "", "certificate":
    helm("lint", "--strict", CHART, "--set", f"tlsSecret={tls}", public_url="https://db.example.com")
cluster = Cluster(Path(tempfile.mkdtemp(prefix="tidewell-chart-")))
try:
    check(cluster)
finally:
    for process in cluster.processes.values():
        process.kill()
        process.wait()
# A failure keeps the logs.
shutil.rmtree(cluster.folder)
print("The chart's pods start, serve, roll and scale.")
