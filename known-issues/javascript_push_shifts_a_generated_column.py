"""A push of @tursodatabase/sync puts a generated column's value in the column after it.

The table has a generated column before an ordinary one, and the copy updates the column that the first depends on.

Now: the push succeeds, and the ordinary column has the generated value. pyturso 0.8.4 sends the right update.
Right: that column keeps its value, or the push is refused.
`control` has an ordinary column in the generated one's place. It needs: npm install @tursodatabase/sync@0.7.2
"""

from lab.clients import need_node
from lab.outcome import arguments
from lab.sync import copy_of, judge

a = arguments(["generated", "control"], ["generated"], modules=".")
folder = need_node(a.modules, "@tursodatabase/sync@0.7.2")


def case(C, name):
    double = "AS (n * 2)" if name == "generated" else ""
    copy = copy_of(
        C,
        name,
        f"CREATE TABLE t (id TEXT PRIMARY KEY, n, double {double}, note)",
        "INSERT INTO t (id, n, note) VALUES ('a', 1, 'kept')",
        client="js-turso",
        options={"folder": folder, "experimental": ["generated_columns"]},
    )
    copy.sql("UPDATE t SET n = 5")
    refused, stored = copy.tries("push"), C.must(name, "SELECT note FROM t")
    copy.close()
    print(f"{name}: push gave {refused}; the server has the note {stored}")
    if stored != [["kept"]]:
        return f"the note is {stored[0][0]}"


judge(a, case, "a push overwrote a column that it didn't set", "the column kept its value")
