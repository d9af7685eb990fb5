"""An embedded replica of @libsql/client can't write with named arguments, and no document says so.

It runs `execute({ sql: "INSERT INTO notes VALUES (:id, :body)", args: { id: 1, body: "ebb" } })`. The same call works with no
local file, and so does a query with names that the replica answers itself.

Now: the client sends no arguments, and gets "the statement has 2 parameters, but 0 arguments were given".
Right: the row is stored. The server can't know the values, so an error that says to use positional arguments passes too.
`control` uses those.
"""

import json

from lab.clients import need_node
from lab.outcome import arguments
from lab.sync import copy_of, judge

a = arguments(["named", "control"], ["named"], modules=".")
folder = need_node(a.modules, "@libsql/client@0.18.0")


def case(C, name):
    copy = copy_of(
        C,
        name,
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)",
        client="js-libsql",
        options={"folder": folder},
    )
    args = {"id": 1, "body": "ebb"} if name == "named" else [1, "ebb"]

    def run(sql):
        return copy.tries("eval", f"db.execute({json.dumps({'sql': sql, 'args': args})}).then(rows)")

    read, told = run("SELECT :id, :body"), run("INSERT INTO notes VALUES (:id, :body)")
    copy.close()
    stored = C.must(name, "SELECT * FROM notes")
    print(f"{name}: the query gave {read}; the write gave {told}; the server has {stored}")
    if stored != [[1, "ebb"]] and (stored or "positional" not in told):
        return str(told)


judge(a, case, "the write fails", "the row is stored, or the error names the cure")
