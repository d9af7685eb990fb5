"""A signing key that a leaked credential added works for good, if the rotation came before `upgrade finalize`. It needs `openssl`.

A cluster at version 7 has a team's signing key, and its nodes are then upgraded.
`unfinalized`: all four steps of docs/security.md are taken, and then the upgrade is finalized.
`straddling`: add, use and drop come first, then finalize, and then the optional `end-old-tokens`.
`control`: finalize comes before the four steps.

Now: the command prints that "tokens and signing keys from before the last rotation are then refused", and the team's token gets 401.
But the key's tokens still write.
Right: they get 401, as docs/security.md says.
"""

import base64
import json
import subprocess
import time

from lab.clusters import QUICK_STORE, Cluster
from lab.operating import patient, settle, until
from lab.outcome import arguments, broken, verdict

a = arguments(["unfinalized", "straddling", "control"], ["unfinalized"])
OLDER = "--newest-version=7"


def b64(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*a):
    return subprocess.run(["openssl", *a], check=True, capture_output=True).stdout


wrong = []
for case in a.cases:
    with Cluster(
        a.binary,
        QUICK_STORE
        + [
            f"--node-option={role}={OLDER}"
            for role in ("catalog", "log", "page", "compute", "gateway", "store")
        ],
    ) as C:

        def restart():
            C.kill(*C.nodes)
            C.start(*C.nodes)
            C.token = json.load(open(C.dir + "/credentials.json"))["admin_token"]
            time.sleep(1)
            if C.wait_healthy(40):
                broken("the cluster is not healthy")

        key, text = C.root + "/key.pem", C.root + "/text"
        openssl("genpkey", "-algorithm", "ed25519", "-out", key)
        signed = ".".join(
            b64(json.dumps(it).encode())
            for it in [
                {"alg": "EdDSA"},
                {"team": "acme", "database": "shop", "a": "rw", "exp": time.time() + 3600},
            ]
        )
        with open(text, "w") as f:
            f.write(signed)
        jwt = signed + "." + b64(openssl("pkeyutl", "-sign", "-inkey", key, "-rawin", "-in", text))
        team = C.do("POST", "teams", {"name": "acme"})["token"]
        C.create("shop", "CREATE TABLE t (x)", team="acme")
        C.do(
            "POST",
            "keys",
            {"name": "login", "public_key": openssl("pkey", "-in", key, "-pubout").decode()},
            token=team,
        )
        C.must("shop", "SELECT 1", token=jwt)
        settle(C, "shop")
        for v in C.nodes.values():
            v["command"].remove(OLDER)
        restart()
        steps = ["add", "use", "drop", "end-old-tokens"]
        steps.insert({"control": 0, "straddling": 3, "unfinalized": 4}[case], "finalize")
        for step in steps:
            if step == "finalize":
                if not until(
                    lambda: C.api("POST", "upgrade/finalize", {})[2].get("cluster_version") == 8, 40, 0.5
                ):
                    broken("not finalized")
                time.sleep(3)
            else:
                subprocess.run(
                    [a.binary, "credentials", C.dir + "/credentials.json", "--rotate", step],
                    check=True,
                    capture_output=True,
                )
                restart()
        if C.api("GET", "databases", token=team)[0] != 401:
            broken("the team's token still works")
        got = patient(C, "shop", "INSERT INTO t VALUES (1)", token=jwt)
        print(case, got)
        if got == []:
            wrong.append(case)
        elif not got.startswith("401"):
            broken(got)
verdict(
    wrong,
    f"the key of an ended token still writes after end-old-tokens and finalize: {wrong}"
    if wrong
    else "the key has ended",
)
