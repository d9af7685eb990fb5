"""A `migrate()` on an embedded replica of @libsql/client makes every later cascade under its token fail, in every program.

The client sends `PRAGMA foreign_keys=off`, the transaction and `PRAGMA foreign_keys=on` on three streams. The first makes the
database guard the token, and the last doesn't end that guard.

Now: a deletion that would cascade fails with SQL_INPUT_ERROR.
Right: it succeeds.
`control` migrates without `syncUrl`. It needs: npm install @libsql/client@0.18.0
"""

from lab.clients import database, need_node
from lab.outcome import arguments, short
from lab.sync import Copy, judge, url_of

a = arguments(["replica", "control"], ["replica"], modules=".")
folder = need_node(a.modules, "@libsql/client@0.18.0")


def case(C, name):
    token = database(
        C,
        name,
        "CREATE TABLE users (id INTEGER PRIMARY KEY)",
        "CREATE TABLE posts (user REFERENCES users ON DELETE CASCADE)",
        "INSERT INTO users VALUES (1)",
        "INSERT INTO posts VALUES (1)",
    )
    url = url_of(C, name) + "/"
    copy = Copy("js-libsql", f"{C.root}/{name}.db", url, token, folder)
    if name == "control":
        remote = f"createClient({{ url: {url!r}, authToken }})"
        copy.ask("eval", f"import('@libsql/client').then((it) => void (db = it.{remote}))")
    copy.ask("migrate", ["CREATE TABLE tags (name)"])
    copy.close()
    if error := C.sql(name, "DELETE FROM users", token=token)[0]:
        return short(error, 80)


judge(a, case, "another program's deletion failed", "the deletion cascaded")
