"""A copy's trigger refuses a sound write, because its RAISE looks for the effect of a statement that only the server runs.

`after`: the trigger takes an order from the stock, and raises an error if that changed no row.
Right: the order is stored. `control` checks the stock before it writes.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

SCHEMA = [
    "CREATE TABLE stock (id TEXT PRIMARY KEY, n)",
    "CREATE TABLE orders (id TEXT PRIMARY KEY, n)",
    "INSERT INTO stock VALUES ('tea', 5)",
]
TAKE, RAISE = "UPDATE stock SET n = n - new.n WHERE n >= new.n", "SELECT RAISE(ABORT, 'sold out')"
BODIES = {
    "after": f"{TAKE}; {RAISE} WHERE changes() = 0",
    "control": f"{RAISE} FROM stock WHERE n < new.n; {TAKE}",
}
a = arguments(list(BODIES), ["after"])
need_pyturso()


def case(C, name):
    copy = copy_of(C, name, *SCHEMA, f"CREATE TRIGGER t AFTER INSERT ON orders BEGIN {BODIES[name]}; END")
    error = copy.tries("sql", "INSERT INTO orders VALUES ('a', 2)") or copy.tries("push")
    stored = C.must(name, "SELECT n FROM stock")
    copy.close()
    print(f"{name}: the copy gave {error}; the server has the stock {stored}")
    if stored != [[3]]:
        return str(error)


judge(a, case, "a sound order was refused", "the order was stored")
