"""Alembic's rebuild of a parent is refused, because a table that is no copy passes for one of saved children.

`summary`: beside comments (id, post, author, body) is a table commenters (post, author), with its own key and no foreign one.
`itself`: the migration also drops the foreign key of a child that has no primary key. The child then counts as a saved copy of itself.
Right: the migration succeeds, and keeps the children. `control` is `summary` without that table.
It needs: pip install alembic==1.21.0 sqlalchemy-libsql==0.2.0
"""

from lab.clients import Program, database, need_python
from lab.clusters import QUICK_STORE, Cluster
from lab.outcome import arguments, short, verdict

a = arguments(["summary", "itself", "control"], ["summary", "itself"])
need_python("alembic", "sqlalchemy_libsql", install="alembic==1.21.0 sqlalchemy-libsql==0.2.0")
MIGRATE = """
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
try:
    with sa.create_engine(A["url"].replace("http", "sqlite+libsql"), connect_args={"auth_token": A["token"]}).begin() as c:
        op = Operations(MigrationContext.configure(c))
        with op.batch_alter_table("posts") as b: b.alter_column("title", nullable=False)
        if A["case"] == "itself":
            with op.batch_alter_table("comments") as b: b.drop_constraint("fk", type_="foreignkey")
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
            f"CREATE TABLE comments (id INTEGER{' PRIMARY KEY' * (case != 'itself')}, post INTEGER, author TEXT, body TEXT, "
            "CONSTRAINT fk FOREIGN KEY(post) REFERENCES posts (id) ON DELETE CASCADE)",
            "INSERT INTO posts VALUES (1, 'a')",
            "INSERT INTO comments VALUES (1, 1, 'ann', 'x'), (2, 1, 'ann', 'y')",
        )
        if case == "summary":
            C.must(
                case,
                "CREATE TABLE commenters (post INTEGER, author TEXT, PRIMARY KEY (post, author))",
                "INSERT INTO commenters VALUES (1, 'ann')",
            )
        if error := Program.python(MIGRATE, url=f"{C.gateways[0]}/db/{case}", token=token, case=case):
            faults.append(f"{case}: {short(error, 200)}")
        if C.must(case, "SELECT count(*) FROM comments") != [[2]]:
            faults.append(f"{case}: the children are gone")
verdict(faults, "; ".join(faults) or "it was applied")
