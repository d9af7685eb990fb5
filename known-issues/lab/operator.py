"""What the checks of the operator's tools share: a store whose backup can fall behind or be damaged, and the runbooks of docs/."""

import glob
import re
import time

from lab.clusters import now
from lab.mock_store import Mock, error, stored
from lab.outcome import broken

BACKUP = "catalog/backup/"


class Bucket(Mock):
    def options(self, *more):
        return ["--store-url", self.url, *more]

    def keys(self, prefix):
        return sorted(k for k in list(self.objects) if k.startswith(prefix))

    def refuse_backups(self, refuse=True):
        """The store fails every write of the catalog's backup, and nothing else."""
        self.hook = (
            (
                lambda method, key, *_: (
                    (500, error("InternalError")) if method == "PUT" and key.startswith(BACKUP) else None
                )
            )
            if refuse
            else None
        )

    def flip(self, key, at=None):
        """Flips one bit, by default in the middle. Returns the object as it was."""
        was = self.objects[key]
        data = bytearray(was[0])
        data[len(data) // 2 if at is None else at] ^= 1
        self.objects[key] = stored(bytes(data))
        return was


def until(condition, limit, pause=0.1):
    end = now() + limit
    while not (got := condition()) and now() < end:
        time.sleep(pause)
    return got


def backed_up(cluster):
    """Returns once the backup has every change. A deletion, even of nothing, waits for that."""
    if not until(lambda: cluster.api("DELETE", "databases/no-such-name")[0] == 404, 30):
        broken("the backup never caught up")


def lose_catalog(cluster):
    members = cluster.role("catalog")
    cluster.kill(*members)
    cluster.wipe(*members)


def start_rebuild(cluster, *options):
    members = cluster.role("catalog")
    cluster.start(members[0], extra=["--rebuild", *options])
    cluster.start(*members[1:], extra=options)


def answers(cluster, limit=40):
    return until(lambda: cluster.api("GET", "databases", timeout=3)[0] == 200, limit, 0.3)


def report(cluster):
    return "".join(open(f).read() for f in glob.glob(cluster.dir + "/catalog-*/rebuild-report.txt"))


def rebuild(cluster, *options, limit=40):
    """The runbook of catalog.md, on folders that are already empty. It restarts the computes if the log asks for that. Returns the
    report, or None if the catalog still doesn't answer after `limit` seconds."""

    def asked():
        return said(cluster, "catalog").count("stop or restart it")

    before, end = asked(), now() + limit
    start_rebuild(cluster, *options)
    while not report(cluster) and now() < end:
        if asked() > before:
            running = [n for n in cluster.role("compute") if n not in cluster.down | cluster.paused]
            cluster.kill(*running)
            cluster.start(*running)
            time.sleep(1)
            before = asked()
        time.sleep(0.1)
    if not answers(cluster, max(end - now(), 10 * bool(report(cluster)))):
        return None
    print("the report:", report(cluster).strip(), flush=True)
    return report(cluster)


def said(cluster, node):
    return "".join(
        open(f, errors="replace").read() for f in sorted(glob.glob(f"{cluster.dir}/logs/{node}*.log"))
    )


def patient(cluster, db, sql, limit=25, **k):
    """Reads, and tries again while the answer is 503."""
    end = now() + limit
    while (
        isinstance(got := cluster.read(db, sql, timeout=30, **k), str)
        and re.match("503|0 |-1 ", got)
        and now() < end
    ):
        time.sleep(0.5)
    return got


def ident(cluster, db):
    return cluster.do("GET", "databases/" + db)["id"]
