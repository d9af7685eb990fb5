//! `LIKE`, `GLOB` and `json_patch` have bounds on their work, and are otherwise SQLite's own.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::{Stmt, code};

use crate::differential::plain_answer;
use crate::host::{Client, TestDb, numbers};

fn object(members: u64) -> String {
    format!("({} SELECT json_group_object('k' || i, i) FROM n)", numbers(members))
}

#[tokio::test]
async fn a_call_with_too_much_work_is_refused() {
    let mut stream =
        TestDb::new("CREATE TABLE t (v CHECK (v NOT GLOB printf('*%.*cb', 1900, 'a')))").await.stream();
    let (text, run) = ("printf('%.*c', 50000000, 'a')", "printf('%.*c', 1900, 'a') || 'b'");
    for setting in ["SELECT 1", "PRAGMA case_sensitive_like = 1", "PRAGMA case_sensitive_like = 0"] {
        stream.ok(setting).await;
        for sql in [
            format!("SELECT {text} LIKE '%' || {run}"),
            format!("SELECT {text} LIKE '%' || {run} ESCAPE '!'"),
            format!("SELECT {text} GLOB '*' || {run}"),
            format!("INSERT INTO t VALUES ({text})"),
        ] {
            let message = stream.run(Stmt::new(&sql)).await.unwrap_err().message;
            assert!(message.contains("too long for a text this long"), "{sql}: {message}");
        }
    }
    assert_eq!(stream.ok(&format!("SELECT {text} LIKE '%a phrase that someone might look for%'")).await, "0");

    let wide = object(100_000);
    for call in [
        format!("json_patch('{{}}', {wide})"),
        format!("jsonb_patch('{{}}', jsonb_object('a', json({wide})))"),
    ] {
        let message = stream.run(Stmt::new(format!("SELECT {call}"))).await.unwrap_err().message;
        assert!(message.contains("too many members"), "{message}");
    }
    let patched = format!("json_patch({wide}, json_object('k7', NULL, 'list', json_array(json({wide}))))");
    assert_eq!(stream.ok(&format!("SELECT {patched} ->> '$.list[0].k7'")).await, "7");
}

/// SQLite itself looks at the clock only where its program jumps.
#[tokio::test]
async fn the_time_limit_falls_between_the_calls_of_one_expression() {
    let script = format!(
        "CREATE TABLE t AS SELECT printf('%.*c', 20000, 'a') AS a, printf('%%%.*cb', 1900, 'a') AS b, {} AS j",
        object(2000)
    );
    let db = TestDb::with(&script, |config| config.statement_time_max = Duration::from_millis(100)).await;
    for call in ["like(b, a)", "length(json_patch(j, j))"] {
        let mut stream = db.stream();
        let sum = vec![call; 900].join(" + ");
        assert_eq!(stream.fails(&format!("SELECT {sum} FROM t")).await, code::SQLITE_INTERRUPT);
        assert!(stream.report().cpu < Duration::from_secs(5), "every {call} ran");
    }
}

#[tokio::test]
async fn answers_and_plans_agree_with_plain_sqlite() {
    const SCHEMA: &str =
        "CREATE TABLE t (b TEXT, n TEXT COLLATE NOCASE); INSERT INTO t VALUES ('ab', 'Ab'), ('Ac', 'ac');
        CREATE INDEX b ON t (b); CREATE INDEX n ON t (n);";
    const JSON: [&str; 12] = [
        "NULL",
        "1",
        "1.5",
        "''",
        "x''",
        "'{'",
        "'[1]'",
        "'{a:1,b:{c:2}}'",
        "'{b:{c:null,é:[{}]}}'",
        "jsonb('{a:null,d:{}}')",
        "CAST('{e:1}' AS BLOB)",
        "x'cc'",
    ];
    let rng = &mut StdRng::seed_from_u64(1);
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let plain = Connection::open(&file).unwrap();
        plain
            .execute_batch(&format!("PRAGMA synchronous = OFF; PRAGMA encoding = '{encoding}'; {SCHEMA}"))
            .unwrap();
        let storage = MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
        storage.load(&std::fs::read(&file).unwrap().into());
        let mut stream = TestDb::on(storage, |_| {}).stream();

        let mut statements = vec![
            "CREATE TABLE g (v, w AS (v LIKE 'a%' OR v GLOB 'a*' OR json_patch(v, v)))".to_owned(),
            "DROP TABLE g".to_owned(),
        ];
        for (a, b) in JSON.iter().flat_map(|a| JSON.map(|b| (a, b))) {
            statements.push(format!("SELECT json_patch({a}, {b}), json_array(json_patch({a}, {b}))"));
            statements.push(format!("SELECT jsonb_patch({a}, {b})"));
        }
        for setting in ["SELECT 1", "PRAGMA case_sensitive_like = 1", "PRAGMA case_sensitive_like = 0"] {
            statements.push(setting.to_owned());
            for test in
                ["b LIKE 'a%'", "n LIKE 'a%'", "n LIKE 'a!_%' ESCAPE '!'", "b GLOB 'a*'", "n GLOB 'a*'"]
            {
                statements.extend(
                    ["", "EXPLAIN QUERY PLAN "].map(|ask| format!("{ask}SELECT * FROM t WHERE {test}")),
                );
            }
            for _ in 0..300 {
                let [a, b] = [(); 2].map(|()| {
                    let pieces = ["a", "A", "é", "1", "%", "_", "*", "?", "[a-z]", "!"];
                    let text: String =
                        (0..rng.random_range(0..4)).map(|_| *pieces.choose(rng).unwrap()).collect();
                    let others = ["NULL", "1", "1.5", "x'6100'"];
                    others.get(rng.random_range(0..20)).map_or(format!("'{text}'"), ToString::to_string)
                });
                statements.push(format!("SELECT {a} LIKE {b}, {a} LIKE {b} ESCAPE '!', {a} GLOB {b}"));
            }
        }
        for sql in statements {
            let answer =
                stream.run(Stmt::new(&sql)).await.map(|result| result.rows).map_err(|error| error.message);
            assert_eq!(answer, plain_answer(&plain, &sql), "{encoding}: {sql}");
        }
    }
}

/// Parsing it takes the square of its length, and SQLite's parser has no progress handler.
#[tokio::test]
async fn the_time_limit_stops_the_parse_of_a_huge_with() {
    let db = TestDb::with("SELECT 1", |config| config.statement_time_max = Duration::from_millis(100)).await;
    let tables: Vec<_> = (0..300_000).map(|n| format!("t{n} AS (SELECT 1)")).collect();
    let mut stream = db.stream();
    assert_eq!(stream.fails(&format!("WITH {} SELECT 1", tables.join(", "))).await, code::SQLITE_INTERRUPT);
    assert!(stream.report().cpu < Duration::from_secs(10), "it was parsed to its end");
    assert_eq!(stream.ok("SELECT 2").await, "2");
}

#[tokio::test]
async fn a_connections_first_read_of_the_schema_is_within_its_limits() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let views: String = (0..3000).map(|n| format!("CREATE VIEW v{n} AS SELECT {n};")).collect();
    Connection::open(&file).unwrap().execute_batch(&format!("BEGIN; {views} COMMIT")).unwrap();
    let storage = MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
    storage.load(&std::fs::read(&file).unwrap().into());
    let db = TestDb::on(storage, |config| {
        (config.statement_time_max, config.statement_time_per_gib) = (Duration::ZERO, Duration::ZERO)
    });
    assert_eq!(db.stream().fails("SELECT 1").await, code::SQLITE_INTERRUPT);
}

#[tokio::test]
async fn snippets_agree_with_plain_sqlite() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (plain, mut stream) = (Connection::open_in_memory().unwrap(), TestDb::new("SELECT 1").await.stream());
    let mut statements = Vec::new();
    let options =
        ["tokenize = porter", "tokenize = trigram", "detail = column", "columnsize = 0", "content = ''"];
    for (table, option) in options.iter().enumerate() {
        statements.push(format!("CREATE VIRTUAL TABLE t{table} USING fts5 (a, b, {option})"));
        for _ in 0..40 {
            let [a, b] = [(); 2].map(|()| {
                let pieces = ["aaa ", "aaa", "bbb ", "ccc. ", "éée: ", "ddd, ", "xxx ", "yyy ", "zzz\n", " "];
                let text: String =
                    (0..rng.random_range(0..50)).map(|_| *pieces.choose(rng).unwrap()).collect();
                if rng.random_bool(0.1) { "NULL".into() } else { format!("'{text}'") }
            });
            statements.push(format!("INSERT INTO t{table} VALUES ({a}, {b})"));
        }
        let queries = [
            "aaa",
            "aaa ccc",
            "bbb OR ddd OR éée",
            "aaa + aaa",
            "aaa + bbb OR bbb + ccc OR bbb",
            "aaa*",
            "NEAR(aaa ddd, 2)",
            "b: ccc",
        ];
        for (query, column) in queries.iter().flat_map(|query| [-1, 0, 1, 2].map(|column| (query, column))) {
            statements.extend([0, 1, 2, 3, 7, 20, 100].map(|length| {
                format!(
                    "SELECT snippet(t{table}, {column}, '[', ']', '…', {length}) FROM t{table} ('{query}')"
                )
            }));
        }
    }
    statements.extend(
        ["NULL, NULL, NULL, NULL, 5", "0"].map(|rest| format!("SELECT snippet(t0, {rest}) FROM t0 ('aaa')")),
    );
    for sql in statements {
        let answer =
            stream.run(Stmt::new(&sql)).await.map(|result| result.rows).map_err(|error| error.message);
        assert_eq!(answer, plain_answer(&plain, &sql), "{sql}");
    }
}

/// SQLite's own would take hours.
#[tokio::test]
async fn a_snippet_of_a_million_hits_ends() {
    let script = "CREATE VIRTUAL TABLE t USING fts5 (a); INSERT INTO t VALUES (replace(printf('%.*c', 1000000, 'a'), 'a', 'a. '))";
    let mut stream = TestDb::new(script).await.stream();
    assert_eq!(stream.ok("SELECT snippet(t, 0, '[', ']', '…', 2) FROM t ('a')").await, "[a]. [a]…");
}

/// SQLite can't replace `LIKE` while an R-tree's blob is open.
#[tokio::test]
async fn a_refused_case_sensitive_like_changes_no_other_databases_answers() {
    let mut stream = TestDb::new("CREATE VIRTUAL TABLE boxes USING rtree (id, low, high)").await.stream();
    stream.script("BEGIN; INSERT INTO boxes VALUES (1, 1, 2)").await;
    _ = stream.run(Stmt::new("PRAGMA case_sensitive_like = ON")).await;
    let other = TestDb::new("CREATE TABLE t (a TEXT UNIQUE); INSERT INTO t VALUES ('Xa'), ('xb')").await;
    assert_eq!(other.stream().ok("SELECT count(*) FROM t WHERE a LIKE 'x%'").await, "2");
}
