"""A push succeeds, and overwrites a trigger's total with a stale one, though no trigger uses the clock or random numbers.

Triggers keep the sum of `sales`. After a pyturso copy has pulled, another client adds a sale of 100. The copy changes one sale, and pushes.

- `name`: the copy inserts a sale, and the total's column is called `current_balance`.
- `both-delete`: both clients delete the same sale.  - `update-deleted`: the copy updates a sale that the other has deleted.
- `new-column`: the copy adds a column, and inserts a sale.

Right (docs/sync.md): the total is the sum of the stored sales, or the push is refused. `control` is `name` with a column called `balance`.
It needs: pip install pyturso==0.8.4
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

INSERT, DELETE = "INSERT INTO sales (id, n) VALUES ('c', 1)", "DELETE FROM sales WHERE id = 'a'"
CHANGES = {
    "name": [INSERT],
    "both-delete": [DELETE],
    "update-deleted": ["UPDATE sales SET n = 7 WHERE id = 'a'"],
    "new-column": ["ALTER TABLE sales ADD COLUMN note", INSERT],
    "control": [INSERT],
}
a = arguments(list(CHANGES), list(CHANGES)[:-1])
need_pyturso()


def case(C, name):
    column = "current_balance" if name == "name" else "balance"
    copy = copy_of(
        C,
        name,
        "CREATE TABLE sales (id TEXT PRIMARY KEY, n)",
        f"CREATE TABLE total (id INTEGER PRIMARY KEY, {column})",
        "INSERT INTO total VALUES (1, 0)",
        *[
            f"CREATE TRIGGER on_{event} AFTER {event} ON sales BEGIN UPDATE total SET {column} = {column} {by} WHERE id = 1; END"
            for event, by in dict(insert="+ new.n", delete="- old.n", update="+ new.n - old.n").items()
        ],
        "INSERT INTO sales VALUES ('a', 5)",
    )
    C.must(name, "INSERT INTO sales VALUES ('b', 100)")
    if "delete" in name:
        C.must(name, DELETE)
    for sql in CHANGES[name]:
        copy.sql(sql)
    print(f"{name}: the push gave {copy.tries('push')}")
    copy.close()
    sold, total = C.must(name, f"SELECT sum(n), (SELECT {column} FROM total) FROM sales")[0]
    if sold != total:
        return f"the sales come to {sold}, and the total is {total}"


judge(a, case, "a trigger's confirmed effect is lost", "every total is right")
