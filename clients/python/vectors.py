"""Compares vectors here with libSQL's own, in this process."""

import os
import random
import struct
import sys

import libsql

MAKERS = ["vector", "vector32", "vector64", "vector1bit", "vector8", "vector16", "vectorb16"]
draw = random.Random(int(os.environ.get("SEED", "1")))


def number(scale):
    return draw.choice(
        [
            lambda: repr(draw.gauss(0, scale)),
            lambda: repr(draw.gauss(0, scale)),
            lambda: f"{draw.gauss(0, scale):.{draw.randrange(9)}e}",
            lambda: str(draw.randrange(-3, 4) * scale),
        ]
    )()


def text(dimensions):
    scale = draw.choice([1, 1, 1, 1e-3, 1e-6, 300, 6e4, 1e7, 1e-22, 1e-42, 1e19, 1e38, 1e200])
    return "[" + draw.choice([",", ", ", " ,\n"]).join(number(scale) for _ in range(dimensions)) + "]"


def blob(dimensions):
    """Libraries differ in reading the last bit of a double from text, so doubles come as bytes."""
    values = [float(it) for it in text(dimensions)[1:-1].split(",") if it]
    return "x'" + struct.pack(f"<{dimensions}d", *values).hex() + "02'"


def value(dimensions):
    if draw.random() < 0.5:
        return f"{draw.choice(MAKERS)}({blob(dimensions)})"
    return f"{draw.choice([it for it in MAKERS if it != 'vector64'])}('{text(dimensions)}')"


def distance(metric, a, b):
    """The client can't read an infinity."""
    return f"max(-1e300, min(1e300, vector_distance_{metric}({a}, {b})))"


def sound():
    dimensions = draw.choice([0, 1, 2, 3, 7, 8, 9, 16, 17, 33, 100, 384])
    maker = draw.choice(MAKERS)
    a, b = (f"{maker}({value(dimensions)})" for _ in range(2))
    distances = ["cos"] if maker == "vector1bit" else ["cos", "l2"]
    # libSQL leaves a float8's padding unset.
    stored = (
        f"hex(substr({a}, 1, {dimensions})), hex(substr({a}, -11))" if maker == "vector8" else f"hex({a})"
    )
    return ", ".join([stored, f"vector_extract({b})"] + [distance(it, a, b) for it in distances])


def doubtful():
    words = ["", " ", "1", "-", "+", ".", "e", "E", "5", "0", ",", ",", "]", "[", "nan", "inf", "x", "e999"]
    junk = "".join(draw.choices(words, k=draw.randrange(5)))
    body = bytes(draw.choices([0, 1, 3, 63, 64], k=draw.choice([0, 2, 4, 6, 8, 16]))).hex()
    return draw.choice(
        [
            f"hex(vector('[{junk}1]'))",
            f"hex(vector('{draw.choice(['', '[', ' [2,'])}{junk}{draw.choice(['', ']', '] ', ']3'])}'))",
            f"vector_extract(vector64(x'{body}{draw.choice(['', '00', '01', '02', '05', '06', '07'])}'))",
            distance(draw.choice(["cos", "l2"]), value(2), value(draw.choice([2, 2, 3]))),
        ]
    )


FIXED = [
    *(
        f"{name}({it})"
        for name in ["vector8", "vector_extract", "libsql_vector_idx"]
        for it in ["NULL", "1", "1.5"]
    ),
    "libsql_vector_idx('[1]', 'metric=l2')",
    "vector_distance_cos('[1,2]', '[2,1]'), vector_distance_l2('[1,2]', vector('[4,6]'))",
    "vector_distance_l2(vector1bit('[1]'), vector1bit('[1]'))",
    "vector_distance_cos(vector64('[1]'), '[1]')",
    "hex(vector64('[0.1, -2.5e-3, 1e300, 123456789.125]')), hex(vector8('[5,5,5,5]')), hex(vector('[1 2]'))",
    "vector_extract(vector64('[1234565, 999999.5, 0.00001, 0.0001, 100000, -0.0, 1e999, 0.5e-320]'))",
    "vector_extract(x'0000c07f'), vector_extract(x'03')",
    "vector(x'04')",
    "length(vector(zeroblob(4 * 65536)))",
    "vector(zeroblob(4 * 65537))",
    "vector('[' || replace(hex(zeroblob(65536)), '00', '0,') || '0]')",
]


def outcome(db, expression):
    try:
        return db.execute(f"SELECT {expression}").fetchall()
    except ValueError as error:
        return str(error)


def functions(here):
    local, differences = libsql.connect(":memory:"), []
    count = int(os.environ.get("CASES", "400"))
    for expression in FIXED + [make() for make in [sound, doubtful] for _ in range(count)]:
        theirs, ours = outcome(local, expression), outcome(here, expression)
        is_same_error = isinstance(theirs, str) and isinstance(ours, str) and theirs in ours
        if not is_same_error and theirs != ours:
            differences.append(f"{expression:.600}\n  libSQL: {theirs!s:.600}\n  here:   {ours!s:.600}")
    assert not differences, f"{len(differences)} differ:\n" + "\n".join(differences[:10])


def nearest(db):
    searches = [
        f"SELECT id FROM vector_top_k('{it}', '[1,2,3]', 5)" for it in ["near", "near_even", "near_named"]
    ]
    return [db.execute(search).fetchall() for search in searches]


def connect():
    return libsql.connect(
        os.environ["DATABASE_URL"], auth_token=os.environ["DATABASE_TOKEN"], isolation_level=None
    )


def make(path):
    db = libsql.connect(path, isolation_level=None)
    db.executescript("""
        CREATE TABLE t (id INTEGER PRIMARY KEY, v F32_BLOB(3), far AS (vector_distance_cos(v, '[3,1,2]')));
        CREATE TABLE named (id TEXT PRIMARY KEY, v FLOAT32(3)) WITHOUT ROWID;
        CREATE INDEX by_distance ON t (far);
        CREATE INDEX near ON t (libsql_vector_idx(v));
        CREATE INDEX near_even ON t (libsql_vector_idx(v, 'metric=l2', 'max_neighbors=20')) WHERE id % 2 = 0;
        CREATE INDEX near_named ON named (libsql_vector_idx(v, 'compress_neighbors=float8'));""")
    for row in range(60):
        vector = str([draw.uniform(-3, 3) for _ in range(3)])
        db.execute("INSERT INTO t VALUES (?, vector(?))", (row, vector))
        db.execute("INSERT INTO named VALUES (?, vector(?))", (f"n{row}", vector))
    db.close()


def carried(here, made, exported):
    """`here` is the import of `made`, and `exported` is its export."""
    expected = nearest(libsql.connect(made))
    assert nearest(here) == expected
    back = libsql.connect(exported, isolation_level=None)
    assert back.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    back.execute("INSERT INTO t VALUES (100, vector('[-1,-2,-3]'))")
    for (sql,) in back.execute("SELECT sql FROM tidewell_vector_indexes").fetchall():
        back.execute(sql)
    assert nearest(back) == expected
    back.close()


match sys.argv[1:]:
    case ["functions"]:
        functions(connect())
    case ["make", path]:
        make(path)
    case ["carried", made, exported]:
        carried(connect(), made, exported)
    case _:
        sys.exit("unknown arguments")
