//! Random statements over tables with every kind of key. Many of them fail, on purpose.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Each has the columns `id`, `k` and `v`.
const SHAPES: [&str; 13] = [
    "(id INTEGER PRIMARY KEY, k INTEGER, v TEXT)",
    "(id INTEGER PRIMARY KEY AUTOINCREMENT, k REFERENCES t0 ON DELETE CASCADE ON UPDATE CASCADE, v)",
    "(v, k REAL, id INTEGER, PRIMARY KEY (id DESC)) WITHOUT ROWID",
    "(id TEXT PRIMARY KEY, k UNIQUE, v BLOB)",
    "(id, k, v)",
    "(id TEXT COLLATE NOCASE, g AS (length(v)), k, s AS (typeof(k)) STORED, v, PRIMARY KEY (id, k)) WITHOUT ROWID",
    "(g AS (k || 'x'), id INTEGER PRIMARY KEY DESC, s AS (length(v)) STORED, k DOUBLE, v)",
    "(id, k, v, PRIMARY KEY (k, id))",
    "(id, k, v, PRIMARY KEY (v COLLATE RTRIM, id DESC)) WITHOUT ROWID",
    "(id PRIMARY KEY, k, v) WITHOUT ROWID",
    "(id INT PRIMARY KEY, k ANY, v ANY) STRICT",
    "(v, id INTEGER, k NUMERIC, PRIMARY KEY (id))",
    "(\"a \"\"b\"\"\" DEFAULT 'é', id REAL PRIMARY KEY, k, v) WITHOUT ROWID",
];

const ODD_VALUES: [&str; 16] = [
    "NULL",
    "0",
    "1",
    "1.0",
    "-0.0",
    "0.1",
    "1e300",
    "9e999",
    "-9e999",
    "9007199254740992",
    "-9223372036854775808",
    "x'00ff'",
    "x''",
    "'Key'",
    "'kEY'",
    "'key  ' || char(10, 34, 92, 128512)",
];

const DEFAULTS: [&str; 9] = [
    "",
    "DEFAULT 7",
    "TEXT DEFAULT 1.50",
    "REAL DEFAULT 3",
    "DEFAULT (-2)",
    "INT DEFAULT '12'",
    "DEFAULT x'01'",
    "DEFAULT word",
    "AS (k)",
];

pub fn schema() -> String {
    let tables = SHAPES.iter().enumerate().map(|(number, shape)| format!("CREATE TABLE t{number} {shape};"));
    String::from_iter(tables)
        + "CREATE INDEX t1_k ON t1 (k); CREATE VIEW seen AS SELECT 1;
        CREATE VIRTUAL TABLE words USING fts5 (v); CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
        CREATE TABLE words_log (id, k, v);
        CREATE TRIGGER copy AFTER UPDATE ON t0 BEGIN INSERT OR REPLACE INTO words_log VALUES (new.id, new.k, old.k); END"
}

pub fn statement(rng: &mut StdRng) -> String {
    let [table, other] = [(); 2].map(|()| format!("t{}", rng.random_range(0..=SHAPES.len())));
    let (id, k, span) = (rng.random_range(1..300), rng.random_range(1..60), rng.random_range(1..150));
    let length = *[0, 5, 40, 300, 1_100, 3_000, 20_000].choose(rng).unwrap();
    let [odd, also_odd] = [(); 2].map(|()| *ODD_VALUES.choose(rng).unwrap());
    let value = format!("printf('%.*c', {length}, 'é') || {k}");
    let conflict = ["", "OR REPLACE", "OR REPLACE", "OR IGNORE", "OR FAIL"].choose(rng).unwrap();
    let (range, savepoint) = (format!("id + 0 BETWEEN {id} AND {}", id + span), k % 3);
    let fill = format!(
        "WITH RECURSIVE n (i) AS (SELECT {k} UNION ALL SELECT i + 1 FROM n WHERE i < {k} + 2 * {span})
         INSERT {conflict} INTO {table} (id, k, v) SELECT i, i, printf('%.*c', i * i % {}, 'x') || '.' FROM n",
        length.min(3000) + 1
    );
    let long_row =
        format!("id = (SELECT id FROM {table} ORDER BY length(v) DESC, id LIMIT 1 OFFSET {savepoint})");
    match rng.random_range(0..100) {
        0..10 => format!("INSERT {conflict} INTO {table} (id, k, v) VALUES ({id}, {k}, {value})"),
        10..16 => format!("INSERT {conflict} INTO {table} (id, k, v) VALUES ({odd}, {also_odd}, {odd})"),
        16..30 => fill,
        30..35 => format!("UPDATE {conflict} {table} SET k = k + {k}, v = substr(v, 2) || '{id}' WHERE {range}"),
        // These change a long row at its very end, and so only in the last page of its chain.
        35..43 => format!("UPDATE {table} SET v = substr(v, 1, length(v) - 1) || {} WHERE {long_row}", k % 10),
        43..46 => format!(
            "CREATE TEMP TABLE kept AS SELECT id, k, v FROM {table}; SAVEPOINT s; DELETE FROM {table};
             INSERT INTO {table} (id, k, v) SELECT id, k, iif(length(v) > 999, substr(v, 1, length(v) - 1) || {}, v) FROM kept;
             RELEASE s; DROP TABLE kept",
            k % 10
        ),
        46..50 => format!("UPDATE {conflict} {table} SET id = {} - id WHERE {range}", 2 * id + span),
        50..53 => format!("UPDATE {conflict} {table} SET id = iif(id = upper(id), lower(id), upper(id)) WHERE id + 0 = 0"),
        53..55 => format!("UPDATE {conflict} {table} SET rowid = -rowid WHERE {range}"),
        55..57 => format!("UPDATE {conflict} {table} SET k = {odd}, v = v WHERE {range}"),
        57..63 => format!("DELETE FROM {table} WHERE {range}"),
        63..65 => format!("DELETE FROM {table} WHERE id = {id} OR {long_row}"),
        65 => format!("DELETE FROM {table}"),
        66..68 => format!("INSERT {conflict} INTO {table} SELECT * FROM {other}"),
        68..71 => ["BEGIN", "BEGIN IMMEDIATE"].choose(rng).unwrap().to_string(),
        71..80 => "COMMIT".to_owned(),
        80 => "ROLLBACK".to_owned(),
        81..83 => format!("SAVEPOINT s{savepoint}"),
        83..86 => format!("ROLLBACK TO s{savepoint}"),
        86 => format!("RELEASE s{savepoint}"),
        87 => format!("INSERT INTO words VALUES ('w{k} w{id}'); INSERT OR REPLACE INTO boxes VALUES ({id}, {k}, {k})"),
        88 => format!("CREATE TABLE {table} {}", SHAPES.choose(rng).unwrap()),
        89 => format!("SAVEPOINT s; DROP TABLE {table}; CREATE TABLE {table} {}; {fill}; RELEASE s", SHAPES.choose(rng).unwrap()),
        90 => format!("DROP TABLE {}", if k < 20 { &table } else { "t13" }),
        91 => format!("CREATE INDEX {table}_v ON {table} (v, k)"),
        92 => format!("DROP INDEX {table}_v"),
        93 | 94 => format!("ALTER TABLE {table} ADD COLUMN c{savepoint} {}", DEFAULTS.choose(rng).unwrap()),
        95 => format!("ALTER TABLE {table} DROP COLUMN c{savepoint}"),
        96 => format!("ALTER TABLE {table} RENAME COLUMN c{savepoint} TO c{}", id % 3),
        97 => format!(
            "SAVEPOINT s; ALTER TABLE {table} RENAME TO x; ALTER TABLE {other} RENAME TO {table};
             ALTER TABLE x RENAME TO {other}; RELEASE s"
        ),
        _ => ["VACUUM", "ANALYZE", "REINDEX", "PRAGMA incremental_vacuum(9)"].choose(rng).unwrap().to_string(),
    }
}
