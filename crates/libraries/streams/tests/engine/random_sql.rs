//! Random statements over a small, changing schema. Many of them fail, on purpose.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub const SCHEMA: &str = "
    CREATE TABLE a (id INTEGER PRIMARY KEY, k INTEGER, v TEXT);
    CREATE TABLE b (id INTEGER PRIMARY KEY AUTOINCREMENT, k INTEGER REFERENCES a ON DELETE CASCADE, v TEXT);
    CREATE TABLE c (id INTEGER, k INTEGER CHECK (k % 17 != 3), v TEXT, PRIMARY KEY (id)) WITHOUT ROWID;
    CREATE TABLE d (id INTEGER PRIMARY KEY, k INTEGER REFERENCES a DEFERRABLE INITIALLY DEFERRED, v TEXT);
    CREATE INDEX b_k ON b (k);
    CREATE VIRTUAL TABLE words USING fts5 (v);
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
    CREATE TRIGGER copy AFTER UPDATE ON a BEGIN INSERT OR IGNORE INTO c VALUES (new.id, new.k, new.v); END;";

pub fn statement(rng: &mut StdRng) -> String {
    let table = *["a", "a", "b", "c", "d", "e", "t"].choose(rng).unwrap();
    let (id, k, span) = (rng.random_range(1..400), rng.random_range(1..60), rng.random_range(1..120));
    let length = *[0, 5, 40, 300, 3_000, 70_000].choose(rng).unwrap();
    let value = format!("printf('%.*c', {length}, 'é') || {id}");
    let conflict =
        ["", "OR REPLACE", "OR REPLACE", "OR IGNORE", "OR FAIL", "OR ROLLBACK"].choose(rng).unwrap();
    let range = format!("id BETWEEN {id} AND {}", id + span);
    let savepoint = k % 3;
    match rng.random_range(0..100) {
        0..14 => format!("INSERT {conflict} INTO {table} (id, k, v) VALUES ({id}, {k}, {value}) RETURNING id, k"),
        14..24 => format!(
            "WITH RECURSIVE n (i) AS (SELECT {k} UNION ALL SELECT i + 1 FROM n WHERE i < {k} + {span})
             INSERT {conflict} INTO {table} (id, k, v) SELECT i, i % 50 + 1, printf('%.*c', i * {span} % 2000, 'x') FROM n"
        ),
        24..32 => format!("UPDATE {conflict} {table} SET k = k + {k}, v = substr(v, 2) || '{id}' WHERE {range}"),
        32..36 => format!("UPDATE {table} SET v = {value} WHERE id = {k}"),
        36..42 => format!("DELETE FROM {table} WHERE {range}"),
        42 => format!("DELETE FROM {table}"),
        43..52 => format!("SELECT id, k, length(v), substr(v, -9) FROM {table} WHERE {range} ORDER BY id"),
        52..55 => format!("SELECT k, count(*), avg(id), CAST(max(v) AS BLOB) FROM {table} GROUP BY k ORDER BY k LIMIT 5"),
        55..58 => format!("SELECT a.id, x.id FROM a JOIN {table} AS x ON x.k = a.id WHERE a.k = {k} ORDER BY 1, 2"),
        58..60 => "SELECT changes(), total_changes(), last_insert_rowid()".to_owned(),
        60..66 => ["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"].choose(rng).unwrap().to_string(),
        66..73 => "COMMIT".to_owned(),
        73..75 => "ROLLBACK".to_owned(),
        75..78 => format!("SAVEPOINT s{savepoint}"),
        78..81 => format!("ROLLBACK TO s{savepoint}"),
        81..83 => format!("RELEASE s{savepoint}"),
        83..85 => format!("INSERT INTO words VALUES ('w{k} w{id} w{span}')"),
        85 => format!("SELECT rowid, v FROM words('w{k}') ORDER BY rowid"),
        86 => format!("INSERT OR REPLACE INTO boxes VALUES ({id}, {k}, {k} + {span})"),
        87 => format!("SELECT id FROM boxes WHERE low < {k} AND high > {k} ORDER BY id"),
        88 => "CREATE TABLE e (id INTEGER PRIMARY KEY, k, v)".to_owned(),
        89 => "CREATE TEMP TABLE t (id INTEGER PRIMARY KEY, k, v)".to_owned(),
        90 => format!("DROP TABLE {}", ["e", "t"].choose(rng).unwrap()),
        91 => format!("CREATE INDEX {table}_v ON {table} (v, k)"),
        92 => format!("DROP INDEX {table}_v"),
        93 => format!("ALTER TABLE e ADD COLUMN c{k} DEFAULT {id}"),
        94 => "SELECT * FROM e ORDER BY id LIMIT 2".to_owned(),
        95 => ["VACUUM", "ANALYZE", "REINDEX", "PRAGMA incremental_vacuum"].choose(rng).unwrap().to_string(),
        96 => format!("PRAGMA {} = {}", ["foreign_keys", "recursive_triggers"].choose(rng).unwrap(), k % 2),
        97 => format!("PRAGMA user_version = {id}"),
        98 => "SELECT * FROM pragma_user_version, pragma_foreign_keys".to_owned(),
        _ => "PRAGMA quick_check".to_owned(),
    }
}
