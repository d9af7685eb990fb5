//! Files of every form go in and come out the same, and damage is refused whenever SQLite itself would find it.

mod added_columns;
mod djangos_hashes;
mod remnants;

use std::path::Path;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use rand::prelude::*;
use rusqlite::Connection;
use rusqlite::types::Value;
use tidewell_core::{DatabaseId, Position, checksum};
use tidewell_layer_reader::Store;
use tidewell_transfer::{Error, InWalMode, check, export, import};

const CONTENT: &str = "
    CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT, body BLOB);
    CREATE INDEX by_name ON items (name);
    CREATE INDEX some ON items (body) WHERE id % 50 = 0;
    CREATE INDEX folded ON items (upper(name) DESC, length(body));
    CREATE TABLE pairs (a TEXT PRIMARY KEY, b UNIQUE) WITHOUT ROWID;
    CREATE VIEW names AS SELECT name FROM items;
    CREATE TRIGGER pair AFTER INSERT ON items BEGIN INSERT INTO pairs VALUES (new.name, new.id); END;
    CREATE VIRTUAL TABLE words USING fts5 (text);
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
    WITH RECURSIVE n (i) AS (VALUES (-200) UNION ALL SELECT i + 1 FROM n WHERE i < 400)
    INSERT INTO items SELECT i, 'né ' || (i * 7919 % 1009), printf('%.*c', iif(i % 50, 30, abs(i) * 20), 'x') FROM n;
    INSERT INTO words SELECT name FROM items LIMIT 40;
    INSERT INTO boxes SELECT id, id, id + 1 FROM items LIMIT 40;
    DELETE FROM items WHERE id BETWEEN 100 AND 220 OR id % 7 = 0;";

fn build(pragmas: &str, content: &str) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    let database = Connection::open(dir.path().join("a.db")).unwrap();
    database.execute_batch(&format!("PRAGMA synchronous = OFF; {pragmas}; {content}")).unwrap();
    drop(database);
    std::fs::read(dir.path().join("a.db")).unwrap()
}

/// Imports a file in pieces of an odd size, and exports it again.
async fn round_trip(file: &[u8], bytes_max: u64) -> Result<Vec<u8>, Error> {
    let (store, database, temp) = (Store::in_memory(), DatabaseId(7), std::env::temp_dir());
    let pieces: Vec<_> =
        file.chunks(if file.len() < 5000 { 7 } else { 70_001 }).map(Bytes::copy_from_slice).collect();
    let head = match import(
        &store,
        database,
        stream::iter(pieces.into_iter().map(Ok)),
        bytes_max,
        InWalMode::Accept,
        &temp,
    )
    .await
    {
        Ok(imported) => imported.head,
        Err(error) => {
            assert!(store.list("").await.unwrap().is_empty(), "a refused file left objects behind");
            return Err(error);
        }
    };
    check(&store, database, &head, &temp, &mut Default::default()).await.unwrap();
    let exported = export(&store, database, Some(&head), Position(0), &temp).await.unwrap();
    let bytes = exported.stream.try_collect::<Vec<_>>().await.unwrap().concat();
    assert_eq!(bytes.len() as u64, exported.size_bytes);
    Ok(bytes)
}

/// What SQLite says of a file.
fn integrity_check(file: &[u8], dir: &Path) -> rusqlite::Result<String> {
    std::fs::write(dir.join("a.db"), file).unwrap();
    Connection::open(dir.join("a.db"))?.query_row("PRAGMA integrity_check", [], |row| row.get(0))
}

fn is_wiped_copy(copy: &[u8], file: &[u8]) -> bool {
    copy.len() == file.len()
        && copy[..100] == file[..100]
        && copy.iter().zip(file).all(|(a, b)| a == b || *a == 0)
}

/// Every row of every table of a sound file, the schema's and those behind virtual tables too.
fn contents(file: &[u8]) -> Vec<(String, Vec<Vec<Value>>)> {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(integrity_check(file, dir.path()).unwrap(), "ok");
    let database = Connection::open(dir.path().join("a.db")).unwrap();
    let rows = |sql: &str| -> Vec<Vec<Value>> {
        let mut query = database.prepare(sql).unwrap();
        let columns = 0..query.column_count();
        query
            .query_map([], |row| columns.clone().map(|at| row.get(at)).collect())
            .unwrap()
            .map(Result::unwrap)
            .collect()
    };
    let table = |row: Vec<Value>| match &row[0] {
        Value::Text(name) => (name.clone(), rows(&format!("SELECT * FROM {name}"))),
        other => panic!("{other:?} is no name"),
    };
    let tables = "SELECT name FROM pragma_table_list WHERE schema = 'main' AND type != 'view' ORDER BY 1";
    rows(tables).into_iter().map(table).collect()
}

#[tokio::test]
async fn every_form_of_file_comes_back_the_same() {
    let sizes = (9..=16).map(|bits| format!("PRAGMA page_size = {}", 1 << bits));
    let others = [
        "PRAGMA journal_mode = WAL",
        "PRAGMA encoding = 'UTF-16le'",
        "PRAGMA encoding = 'UTF-16be'",
        "PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL",
        "PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL",
    ];
    for pragmas in sizes.chain(others.map(String::from)) {
        let mut file = build(&pragmas, CONTENT);
        let exported = round_trip(&file, u64::MAX).await.unwrap_or_else(|error| panic!("{pragmas}: {error}"));
        file[18..20].fill(1);
        assert!(is_wiped_copy(&exported, &file), "{pragmas}");
        assert_eq!(contents(&exported), contents(&file), "{pragmas}");
    }
}

#[tokio::test]
async fn sound_indexes_of_every_kind_are_accepted() {
    const VALUES: &str = "(NULL), (0), (1), (-1), (1.0), (-0.0), (2.5), (-2.5), (300), (1e18), (1e300), (-1e999),
        (9223372036854775807), (9223372036854775807.0), (-9223372036854775808), (-9223372036854775808.0),
        (9007199254740993), (9007199254740992.0), (''), (' '), ('a'), ('A'), ('a '), ('a' || char(1)), ('_'), ('é'),
        ('😀'), ('～'), ('a' || char(0) || 'z'), ('A' || char(0) || 'b'), ('a' || char(0) || 'bb'), (x''), (x'00'), (x'ff'),
        (printf('%.1024c', 'x')), (printf('%.3000c', 'x') || 'b'), (printf('%.3000c', 'X') || 'a'), (zeroblob(2000))";
    let content = format!(
        "CREATE TABLE v (v); INSERT INTO v VALUES {VALUES};
        CREATE TABLE t (big, g AS (length(a)), id INTEGER PRIMARY KEY, a, r REAL, s AS (typeof(a)) STORED, n TEXT COLLATE NOCASE);
        INSERT INTO t (big, a, r, n) SELECT zeroblob(x.rowid * 40), x.v, y.v, y.v FROM v AS x, v AS y;
        ALTER TABLE t ADD late DEFAULT 7; ALTER TABLE t ADD later;
        CREATE INDEX t1 ON t (a, r DESC); CREATE INDEX t2 ON t (n, a COLLATE RTRIM DESC); CREATE INDEX t3 ON t (g, s, id);
        CREATE UNIQUE INDEX t4 ON t (-id, late); CREATE INDEX t5 ON t (later, a) WHERE r; CREATE UNIQUE INDEX t6 ON t (later);
        CREATE TABLE w (x, g AS (x), a, b COLLATE NOCASE, PRIMARY KEY (b DESC, a, b), UNIQUE (x, a)) WITHOUT ROWID;
        INSERT OR IGNORE INTO w (x, a, b) SELECT id % 9, a, r FROM t; CREATE INDEX w1 ON w (g, b COLLATE BINARY);
        CREATE TABLE d (id INTEGER PRIMARY KEY DESC, a UNIQUE); INSERT OR IGNORE INTO d SELECT id, a FROM t;
        CREATE INDEX t7 ON t (lower(a) COLLATE NOCASE DESC, r * 2 ASC, CAST(a AS TEXT), a || x'ff') WHERE typeof(a) != 'null';
        CREATE INDEX w2 ON w (hex(a)) WHERE x > 3;
        CREATE TABLE odd (_rowid_, asc, b); INSERT INTO odd VALUES (7, 1, 'A'), (8, 2, 'a');
        CREATE INDEX o1 ON odd (1 + asc); CREATE INDEX o2 ON odd (b) WHERE b LIKE 'a';
        CREATE VIRTUAL TABLE f4 USING fts4 (content=odd, b); CREATE VIRTUAL TABLE f5 USING fts5 (b, content = odd);
        INSERT INTO f4 (docid, b) VALUES (1, 'A'); INSERT INTO f5 (rowid, b) VALUES (1, 'A');
        CREATE VIRTUAL TABLE f3 USING fts3; INSERT INTO f3 SELECT n FROM t WHERE id < 99;
        CREATE VIRTUAL TABLE terms USING fts5vocab (f5, row);
        UPDATE t SET n = upper(n), r = r + 1 WHERE id % 3 = 0"
    );
    for pragmas in
        ["", "PRAGMA page_size = 512", "PRAGMA encoding = 'UTF-16le'", "PRAGMA encoding = 'UTF-16be'"]
    {
        round_trip(&build(pragmas, &content), u64::MAX)
            .await
            .unwrap_or_else(|error| panic!("{pragmas}: {error}"));
    }
}

#[tokio::test]
async fn long_keys_that_end_in_their_own_checksums_are_no_duplicates() {
    let [first, second] = [1, 2].map(|last| {
        let key = [&[0; 2000][..], &[last]].concat();
        key.iter().chain(&checksum(&key).to_le_bytes()).map(|byte| format!("{byte:02x}")).collect::<String>()
    });
    let content = format!("CREATE TABLE t (key UNIQUE); INSERT INTO t VALUES (x'{first}'), (x'{second}')");
    round_trip(&build("", &content), u64::MAX).await.unwrap();
}

#[tokio::test]
async fn lengths_are_read_as_sqlite_reads_them() {
    let file = build("", &format!("{CONTENT} INSERT INTO items VALUES (5000, 'large', zeroblob(3000000))"));
    let grown = [&file[..], &[0; 2_000_005]].concat();
    let exported = round_trip(&grown, u64::MAX).await.unwrap();
    assert!(is_wiped_copy(&exported, &file) && contents(&exported) == contents(&file));
    let mut old_writer = file.clone();
    old_writer[28..32].fill(0);
    assert!(round_trip(&old_writer, u64::MAX).await.unwrap() == exported);
    for file in [file, old_writer] {
        assert!(matches!(round_trip(&file, 2_000_000).await, Err(Error::TooLarge { .. })));
        assert!(
            round_trip(&file[..file.len() - 1], u64::MAX)
                .await
                .unwrap_err()
                .to_string()
                .contains("cut short")
        );
    }
}

#[tokio::test]
async fn an_empty_database_exports_as_a_file_that_imports() {
    let dir = tempfile::tempdir().unwrap();
    let exported = export(&Store::in_memory(), DatabaseId(1), None, Position(0), dir.path()).await.unwrap();
    let file = exported.stream.try_collect::<Vec<_>>().await.unwrap().concat();
    assert_eq!(integrity_check(&file, dir.path()).unwrap(), "ok");
    assert_eq!(round_trip(&file, u64::MAX).await.unwrap(), file);
}

#[tokio::test]
async fn extensions_that_we_lack_are_no_damage() {
    let foreign = "CREATE TABLE t (a); INSERT INTO t VALUES (1); CREATE INDEX i ON t (a); ANALYZE; PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE TABLE t (a COLLATE localized CHECK (unknown(a)))' WHERE name = 't';
        CREATE TABLE u (a); INSERT INTO u VALUES (1); CREATE INDEX j ON u (-a); CREATE INDEX k ON u (a) WHERE a;
        CREATE VIRTUAL TABLE f5 USING fts5 (a); CREATE VIRTUAL TABLE f4 USING fts4 (a);
        CREATE VIRTUAL TABLE z USING fts4 (a); INSERT INTO z VALUES ('a'); CREATE VIRTUAL TABLE x USING fts5 (a, content = gone);
        UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(a, compress=zip, uncompress=unzip)') WHERE name = 'z';
        UPDATE sqlite_schema SET sql = replace(sql, '-a', 'unknown(a)') WHERE name = 'j';
        UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(a, tokenize=icu)') WHERE name IN ('f4', 'f5');
        INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec0 (e float[4])')";
    round_trip(&build("", foreign), u64::MAX).await.unwrap();
}

#[tokio::test]
async fn another_programs_definitions_are_kept_or_named_and_never_called_damage() {
    const TABLES: &str = "CREATE TABLE t (a, b); CREATE INDEX i ON t (a); CREATE INDEX p ON t (b) WHERE a > 1;
        CREATE TABLE w (a PRIMARY KEY, b) WITHOUT ROWID; CREATE INDEX e ON w (-b);
        CREATE TABLE g (a, b AS (a)); CREATE INDEX h ON g (b); CREATE VIRTUAL TABLE f USING fts5 (a);
        INSERT INTO t VALUES ('x', 1), ('y', 2); INSERT INTO w SELECT * FROM t; INSERT INTO g VALUES (1), (2)";
    for (name, definition, refusal) in [
        ("i", "INDEX i ON t (a COLLATE unicode)", None),
        ("i", "INDEX i ON t (soundalike(a))", None),
        ("i", "INDEX i ON t (fts3_tokenizer(a))", Some("fts3_tokenizer")),
        ("p", "INDEX p ON t (b) WHERE a > 1 COLLATE unicode", None),
        ("p", "INDEX p ON t (b) WHERE wanted(a)", None),
        ("p", "INDEX p ON t (b) WHERE a MATCH 'x'", Some("MATCH")),
        ("t", "TABLE t (a COLLATE unicode, b DEFAULT (uuid7()))", None),
        ("w", "TABLE w (a COLLATE unicode PRIMARY KEY, b) WITHOUT ROWID", None),
        ("g", "TABLE g (a, b AS (sqlean_median(a)))", None),
        ("f", "VIRTUAL TABLE f USING spellfix1", None),
        ("f", "VIRTUAL TABLE f USING fts5 (a, future = 1)", None),
        ("t", "TABLE t (a, b) RANDOM ROWID", Some("libSQL's RANDOM ROWID")),
        ("i", "INDEX i ON t USING fts (a)", Some("definition of i")),
        ("i", "INDEX i ON t (lower(a, 'tr_TR'))", Some("lower")),
    ] {
        let change = format!(
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE {}' WHERE name = '{name}'",
            definition.replace('\'', "''")
        );
        match round_trip(&build(TABLES, &change), u64::MAX).await.map_err(|error| error.to_string()) {
            Ok(_) => assert_eq!(refusal, None, "{definition}"),
            Err(message) => assert!(
                refusal.is_some_and(|cause| message.contains(cause)) && !message.contains("damaged"),
                "{definition}: {message}"
            ),
        }
    }
}

#[tokio::test]
async fn no_table_of_the_users_is_taken_for_a_vector_indexs() {
    let meta = "CREATE TABLE libsql_vector_meta_shadow (name TEXT PRIMARY KEY, metadata BLOB) WITHOUT ROWID";
    let own = "libsql_vector_idx(v, ''tidewell=1 F32_BLOB(1) cosine'')";
    for (table, columns, term) in [
        ("near_shadow", "index_key, data", own),
        ("near_shadow", "a, b", "libsql_vector_idx(v)"),
        ("tidewell_vector_indexes", "name, sql", own),
        ("tidewell_vector_indexes", "name TEXT PRIMARY KEY, sql TEXT", own),
    ] {
        let users =
            format!("{meta}; CREATE TABLE {table} ({columns}); INSERT INTO {table} VALUES ('mine', 'too')");
        let exported = round_trip(&with_vector_index(&users, term), u64::MAX).await.unwrap();
        assert!(exported.windows(7).any(|bytes| bytes == b"minetoo"), "{table} ({columns})");
    }
}

/// The index `near` has an empty tree, as libSQL leaves it.
fn with_vector_index(script: &str, term: &str) -> Vec<u8> {
    let index = format!(
        "CREATE INDEX near ON t (v) WHERE 0; PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX near ON t ({term})' WHERE name = 'near'"
    );
    build(&format!("CREATE TABLE t (v F32_BLOB(1)); {script}"), &index)
}

#[tokio::test]
async fn what_libsql_keeps_of_a_vector_index_is_never_called_damage() {
    let row = "INSERT INTO t VALUES (x'0000803f')";
    // Its `VACUUM` writes that row twice.
    let vacuumed = format!(
        "{row}; CREATE TABLE libsql_vector_meta_shadow (name, metadata, PRIMARY KEY (name, metadata)) WITHOUT ROWID;
        INSERT INTO libsql_vector_meta_shadow VALUES ('near', 1), ('near', 2); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'KEY (name, metadata)', 'KEY (name)')"
    );
    for (script, term, is_built) in [
        (&*vacuumed, "libsql_vector_idx(v)", true),
        (row, "(libsql_vector_idx(\"v\"))", true),
        (row, "libsql_vector_idx((v))", false),
    ] {
        let tables = contents(&round_trip(&with_vector_index(script, term), u64::MAX).await.unwrap());
        let rows = |name: &str| tables.iter().find(|table| table.0 == name).map(|table| table.1.len());
        let found = ["t", "tidewell_vector_indexes", "libsql_vector_meta_shadow"].map(rows);
        assert_eq!(found, [Some(1), is_built.then_some(1), None], "{term}");
    }
}

#[tokio::test]
async fn a_shortage_fails_an_import_and_leaves_out_no_vector_index() {
    // This asks for more memory than a database may have.
    let condition = "regexp_replace(''a'', replace(hex(zeroblob(1000)), ''0'', ''(.?)''), ''$1'') NOTNULL";
    let script = format!(
        "CREATE TABLE t (v F32_BLOB(1)); INSERT INTO t VALUES (x'0000803f');
        CREATE TABLE tidewell_vector_indexes (name TEXT PRIMARY KEY, sql TEXT); INSERT INTO tidewell_vector_indexes
        VALUES ('near', 'CREATE INDEX near ON t (libsql_vector_idx(v)) WHERE {condition}')"
    );
    let error =
        round_trip(&build("", &script), u64::MAX).await.map(drop).expect_err("the index was left out");
    assert!(!matches!(error, Error::Invalid(_)) && error.to_string().contains("memory"), "{error}");
}

#[tokio::test]
async fn a_refusal_names_its_cause() {
    let file = build("", CONTENT);
    let patched = |at: usize, bytes: &[u8]| [&file[..at], bytes, &file[at + bytes.len()..]].concat();
    let definition = file.windows(12).position(|text| text == b"CREATE INDEX").unwrap();
    let emptied_index = "CREATE TABLE t (a); CREATE INDEX i ON t (a) WHERE a; INSERT INTO t VALUES (0);
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t (a)' WHERE name = 'i'";
    let redefined = |index: &str| {
        let content = format!(
            "CREATE TABLE t (a, b); INSERT INTO t VALUES (1, 1), (1, 2), (3, 3); CREATE INDEX i ON t (a);
            PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE {index}' WHERE name = 'i'"
        );
        build("", &content)
    };
    let mut long_value = build(
        "",
        "CREATE TABLE t (a); CREATE INDEX i ON t (a); INSERT INTO t VALUES (printf('%.9000cy', 'x'))",
    );
    let last = long_value.windows(3).position(|text| text == b"xxy").unwrap();
    long_value[last] = b'z';
    let misordered = "CREATE TABLE t (a); CREATE INDEX i ON t (a); INSERT INTO t VALUES ('a'), ('B');
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t (a COLLATE NOCASE)' WHERE name = 'i'";
    let index_as_table = "CREATE TABLE t (a UNIQUE);
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET type = 'table' WHERE type = 'index'";
    for (file, cause) in [
        (build("", index_as_table), "names sqlite_autoindex_t_1 twice"),
        (redefined("INDEX i ON t (a DESC)"), "keys out of order"),
        (redefined("UNIQUE INDEX i ON t (a)"), "repeats a key"),
        (redefined("INDEX i ON t (b)"), "index i disagrees with its table"),
        (redefined("INDEX i ON t (a) WHERE b < 3"), "index i disagrees with its table"),
        (redefined("INDEX i ON t (a + 1)"), "index i disagrees with its table"),
        (redefined("INDEX i ON t (json(a || ''{''))"), "malformed JSON"),
        (
            redefined(&format!("INDEX i ON t (max({}))", ["a || zeroblob(100000000 + b)"; 20].join(", "))),
            "can't be checked",
        ),
        (long_value, "index i disagrees with its table"),
        (
            build(
                "",
                "CREATE VIRTUAL TABLE f USING fts5 (a); INSERT INTO f VALUES ('a'); UPDATE f_content SET c0 = 'b'",
            ),
            "table f fails",
        ),
        (build("PRAGMA encoding = 'UTF-16le'", misordered), "table t fails"),
        (vec![], "it is empty"),
        (b"CREATE TABLE t (a);\n".to_vec(), "it is text"),
        (vec![0x1f, 0x8b, 8, 0], "compressed"),
        (vec![0xa7; 8192], "encrypted"),
        (file[..60].to_vec(), "cut short"),
        (file[..8192].to_vec(), "cut short"),
        (patched(16, &[3, 0]), "page size"),
        (patched(4096, &[0; 4096]), "page 2 is not a tree page"),
        (patched(definition, b"CREATE INDEK"), "syntax error"),
        (build("", emptied_index), "index i has 0 entries for 1 rows"),
    ] {
        let error = round_trip(&file, u64::MAX).await.unwrap_err();
        assert!(matches!(&error, Error::Invalid(message) if message.contains(cause)), "{cause}: {error}");
    }
}

#[tokio::test]
async fn a_muddled_schema_is_refused_whenever_sqlite_finds_it() {
    const SCHEMA: &str = "CREATE TABLE t (a UNIQUE, b); CREATE INDEX i ON t (b); CREATE INDEX e ON t (-b);
        CREATE TABLE w (a PRIMARY KEY, b UNIQUE) WITHOUT ROWID; CREATE TABLE p (a); CREATE VIEW v AS SELECT 1;
        CREATE TABLE x (a PRIMARY KEY) WITHOUT ROWID; INSERT INTO x VALUES (6);
        INSERT INTO t VALUES (1, 2); INSERT INTO w VALUES (3, 4); INSERT INTO p VALUES (5); PRAGMA writable_schema = ON";
    let dir = tempfile::tempdir().unwrap();
    let columns = ["type", "name", "tbl_name", "rootpage", "sql", "type, name, tbl_name, sql", "name, sql"];
    for (row, other) in (1..=9).flat_map(|row| (0..=9).map(move |other| (row, other))) {
        let value = |columns| format!("(SELECT {columns} FROM sqlite_schema WHERE rowid = {other})");
        let swap = format!(
            "UPDATE sqlite_schema SET rootpage = (SELECT sum(rootpage) FROM sqlite_schema WHERE rowid IN ({row}, {other}))
            - rootpage WHERE rowid IN ({row}, {other})"
        );
        let copies =
            columns.map(|it| format!("UPDATE sqlite_schema SET ({it}) = {} WHERE rowid = {row}", value(it)));
        for change in copies.into_iter().chain([swap]) {
            match round_trip(&build(SCHEMA, &change), u64::MAX).await {
                Err(error) => assert!(matches!(error, Error::Invalid(_)), "{change}: {error}"),
                Ok(file) => assert_eq!(integrity_check(&file, dir.path()), Ok("ok".into()), "{change}"),
            }
        }
    }
}

#[tokio::test]
async fn random_damage_is_refused_whenever_sqlite_finds_it() {
    let dir = tempfile::tempdir().unwrap();
    let seeds = std::env::var("TIDEWELL_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let files = ["", "PRAGMA auto_vacuum = INCREMENTAL"]
        .map(|more| build(&format!("PRAGMA page_size = 512; {more}"), CONTENT));
    let mut refused = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut file = files.choose(&mut rng).unwrap().clone();
        let pages = file.len() / 512;
        let (page, other) = (rng.random_range(0..pages) * 512, rng.random_range(0..pages) * 512);
        match rng.random_range(0..5) {
            0 => file.copy_within(other..other + 512, page),
            1 => file[rng.random_range(16..120)] = rng.random(),
            2 => file[page + rng.random_range(0..512)] = rng.random(),
            3 => rng.fill(&mut file[page + 400..page + 512]),
            _ => file[page + rng.random_range(0..24)] ^= 1 << rng.random_range(0..8),
        }
        match round_trip(&file, u64::MAX).await {
            Err(Error::Invalid(_)) => refused += 1,
            Err(error) => panic!("seed {seed}: {error}"),
            Ok(accepted) => {
                let verdict =
                    integrity_check(&accepted, dir.path()).unwrap_or_else(|error| error.to_string());
                // A changed definition can name an extension, or add a constraint.
                let is_excused = ["no such", "unknown function", "NULL value", "NUMERIC value"];
                assert!(
                    verdict == "ok" || is_excused.iter().any(|it| verdict.contains(it)),
                    "seed {seed}: {verdict}"
                );
            }
        }
    }
    // Much of the damage falls in values, which no check can see. Both outcomes must be common.
    assert!((seeds / 4..seeds * 3 / 4).contains(&refused), "{refused} were refused");
}

#[tokio::test]
async fn no_more_than_64_mib_of_a_schema_is_gathered() {
    let view = |at| format!("CREATE VIEW v{at} AS SELECT /* {} */ 1;", "x".repeat(23_000_000));
    let refusal = round_trip(&build("", &String::from_iter((0..3).map(view))), u64::MAX).await.err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("schema is over 64 MiB")));
}
