"""A temporary table still vanishes with no error, if its index follows it or an empty statement comes before it.

`index`: one request creates the temporary `orders` and an index on it, and closes its stream.
`semicolon`: it sends `; CREATE TEMP TABLE orders`. A lone PRAGMA is refused in that form too.
If that succeeds, the next request runs `DELETE FROM orders`.

Now: the real orders are deleted.
Right: the first request fails, as it does in `control`, which has the bare CREATE.
"""

from lab.outcome import arguments
from lab.sync import judge

CREATE = "CREATE TEMP TABLE orders (id)"
FIRST = {
    "index": [CREATE, "CREATE INDEX by_id ON orders (id)"],
    "semicolon": ["; " + CREATE],
    "control": [CREATE],
}
a = arguments(list(FIRST), ["index", "semicolon"])


def case(C, name):
    C.create(name, "CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1)")
    if not C.sql(name, *FIRST[name])[0]:
        C.must(name, "DELETE FROM orders")
    if not C.must(name, "SELECT * FROM orders"):
        return "no row is left"


judge(a, case, "the real table was emptied", "the real rows stay")
