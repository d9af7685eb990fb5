"""Alembic can't rebuild a table whose cascading child has no primary key, and the cure that the refusal names fails too.

The child is an association table. The migration is one batch_alter_table, on the manual's engine. After the refusal, the script does
as told: it drops the copy, and runs it again between op.execute("PRAGMA foreign_keys = OFF") and "... = ON".
Right: one of the two runs succeeds and keeps the child, and afterwards the token can still delete a parent.
In `control` the child has a primary key. It needs: pip install alembic==1.21.0 sqlalchemy-libsql==0.2.0
"""

from lab.clients import Program, database, need_python
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, short, verdict

a = arguments(["keyless", "control"], ["keyless"])
need_python("alembic", "sqlalchemy_libsql", install="alembic==1.21.0 sqlalchemy-libsql==0.2.0")
MIGRATE = """
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
try:
    with sa.create_engine(A["url"].replace("http", "sqlite+libsql"), connect_args={"auth_token": A["token"]}).begin() as c:
        op = Operations(MigrationContext.configure(c))
        if A["cure"]: op.execute("DROP TABLE IF EXISTS _alembic_tmp_posts"); op.execute("PRAGMA foreign_keys = OFF")
        try:
            with op.batch_alter_table("posts") as b: b.alter_column("title", nullable=False)
        finally:
            if A["cure"]: op.execute("PRAGMA foreign_keys = ON")
except Exception as e: done(str(e))
done(None)
"""
faults = []
with Cluster(a.binary, QUICK_STORE) as C:
    for case in a.cases:
        token = database(
            C,
            case,
            "CREATE TABLE posts (id INTEGER PRIMARY KEY, title TEXT)",
            f"CREATE TABLE post_tags (post INTEGER REFERENCES posts (id) ON DELETE CASCADE, tag TEXT{', PRIMARY KEY (post, tag)' * (case == 'control')})",
            "INSERT INTO posts VALUES (1, 'a')",
            "INSERT INTO post_tags VALUES (1, 'x')",
        )

        def migrate(cure):
            return Program.python(MIGRATE, url=f"{C.gateways[0]}/db/{case}", token=token, cure=cure)

        if error := migrate(False) and migrate(True):
            faults.append("refused, also with the cure: " + short(error, 150))
        if C.must(case, "SELECT count(*) FROM post_tags") != [[1]]:
            faults.append("the child is gone")
        C.must(case, "PRAGMA foreign_keys = ON", token=token)
        if error := C.sql(case, "DELETE FROM posts", token=token)[0]:
            faults.append("the application's DELETE then fails: " + short(error, 120))
verdict(faults, "; ".join(faults) or "it was applied")
