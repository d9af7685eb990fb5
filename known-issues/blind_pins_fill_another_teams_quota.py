"""The backup lacks a branch, whose head is damaged when the catalog is rebuilt. Another team then erases its only database, and imports one of the same size.

  damaged  the head stays damaged
  back     the head is put back, and the branch is read and suspended, before the erasure
  written  as `back`, but the branch is also written
  control  nothing is damaged
Right: the import succeeds within 25 s; once the head is back and read, the erased objects go too."""

from lab.clusters import Cluster
from lab.mock_store import stored
from lab.operator import Bucket, backed_up, ident, lose_catalog, patient, rebuild, until
from lab.outcome import arguments, broken, verdict
from lab.storage import SMALL, grace

options = arguments(["damaged", "back", "written", "control"], ["damaged", "back"])
lines = []
for case in options.cases:
    s3 = Bucket()
    with Cluster(options.binary, s3.options(*SMALL, *grace(500))) as cluster:
        token = cluster.do("POST", "teams", {"name": "other", "quota": {"stored_bytes": 7000000}})["token"]
        FILE = cluster.file("CREATE TABLE t AS SELECT randomblob(5000000)")
        cluster.do("PUT", "databases/o/file", FILE, token=token)
        folder = "db/" + ident(cluster, "o")
        cluster.create("p", "CREATE TABLE t AS SELECT randomblob(2000000)")
        cluster.evict("p")
        backed_up(cluster)
        s3.refuse_backups()
        cluster.do("POST", "databases", {"name": "b", "from": {"database": "p"}})
        heads = {k: s3.objects[k] for k in s3.keys("db/" + ident(cluster, "b"))}
        lose_catalog(cluster)
        s3.hook = None
        if case != "control":
            s3.objects.update({k: stored(v[0][:20]) for k, v in heads.items()})
        if rebuild(cluster) is None:
            broken("the rebuild did not end")
        cluster.wait_healthy(30)
        if case in ("back", "written"):
            s3.objects.update(heads)
            if case == "written":
                cluster.must("b", "CREATE TABLE u (x)")
            if patient(cluster, "b", "SELECT count(*) FROM t") != [[1]]:
                broken("the branch is not back")
            cluster.evict("b")
        cluster.do("DELETE", "databases/o?erase=true", token=token)

        def imports():
            global last
            last = cluster.api("PUT", "databases/o2/file", FILE, token=token)
            return last[0] == 201

        ok = until(imports, 25, 1)
        gone = until(lambda: not s3.keys(folder), 5)
        line = f"{case}: the import gets {last[0]} {last[2].get('code', '')}; the team has {cluster.do('GET', 'account', token=token)['totals']}; the erased database has {len(s3.keys(folder))} objects"
        print(line, flush=True)
        if not ok or not gone and case != "damaged":
            lines.append(line)
verdict(lines, "; ".join(lines) or "the other team got its room back")
