//! Seeded random SQL on the engine and on plain SQLite, which must agree on every answer and on what is stored.
//!
//! Meanwhile the stream moves between connections, commits fail, the cache goes cold and buffers spill.
//! `DIFFERENTIAL_SEEDS=0..1000` chooses the seeds.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::{Stmt, Value, code};

use crate::host::{Client, TestDb};
use crate::random_sql;

const STATEMENTS: usize = 600;

pub type Answer = Result<Vec<Vec<Value>>, String>;

pub fn plain_answer(plain: &Connection, sql: &str) -> Answer {
    let run = || -> rusqlite::Result<_> {
        let mut statement = plain.prepare(sql)?;
        let count = statement.column_count();
        let value = |value: ValueRef<'_>| match value {
            ValueRef::Null => Value::Null,
            ValueRef::Integer(integer) => integer.into(),
            ValueRef::Real(real) => real.into(),
            ValueRef::Text(text) => String::from_utf8_lossy(text).as_ref().into(),
            ValueRef::Blob(blob) => blob.into(),
        };
        statement
            .query_map([], |row| (0..count).map(|index| row.get_ref(index).map(value)).collect())?
            .collect()
    };
    run().map_err(|error| match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        error => error.to_string(),
    })
}

fn contents(plain: &Connection) -> Vec<Answer> {
    let tables = ["a", "b", "c", "d", "e", "words", "boxes", "sqlite_sequence"];
    let rows = tables.map(|table| format!("SELECT * FROM main.{table} ORDER BY 1"));
    let rest = [
        "SELECT name, sql FROM main.sqlite_schema ORDER BY name",
        "PRAGMA user_version",
        "PRAGMA main.integrity_check",
    ];
    rows.iter().map(String::as_str).chain(rest).map(|sql| plain_answer(plain, sql)).collect()
}

/// With `is_overtaken`, other commits force replays, none of which may conflict.
async fn run_seed(seed: u64, is_overtaken: bool) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let page_size = *[512, 1024, 4096, 4096, 65_536].choose(rng).unwrap();
    let encoding = ["UTF-8", "UTF-8", "UTF-16le", "UTF-16be"].choose(rng).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let settings = format!(
        "PRAGMA page_size = {page_size}; PRAGMA encoding = '{encoding}'; PRAGMA auto_vacuum = {};",
        seed % 3
    );
    Connection::open(&file)
        .unwrap()
        .execute_batch(&format!("PRAGMA synchronous = OFF; {settings}{}", random_sql::SCHEMA))
        .unwrap();
    let plain = Connection::open(&file).unwrap();
    plain.execute_batch("PRAGMA synchronous = OFF").unwrap();
    if is_overtaken {
        plain.execute_batch("CREATE TABLE unread AS SELECT 0 AS n").unwrap();
    }
    let storage = MemoryStorage::new(page_size.try_into().unwrap());
    storage.load(&std::fs::read(&file).unwrap().into());
    let spill_from_bytes = *[0, 20_000, 16 << 20].choose(rng).unwrap();
    // Two pools on one storage, so that each connection keeps finding others' commits.
    let hosts =
        [(); 2].map(|()| TestDb::on(storage.clone(), |config| config.spill_from_bytes = spill_from_bytes));
    let (mut host, mut stream, mut replays) = (&hosts[0], hosts[0].stream(), 0);
    host.conditions.lock().has_concurrent_transactions = is_overtaken;

    for index in 0..STATEMENTS {
        let sql = random_sql::statement(rng);
        let context = format!("seed {seed}, statement {index}: {sql}");
        if !stream.holds_connection() && rng.random_bool(0.5) {
            host = hosts.choose(rng).unwrap();
            stream = host.database.session(stream.state().clone());
        }
        if rng.random_bool(0.05) {
            let mut conditions = host.conditions.lock();
            conditions.latency = rng.random_bool(0.5).then_some(Duration::from_millis(100));
            conditions.arrivals.clear();
        }
        if plain.is_autocommit() && rng.random_bool(0.05) {
            let position = host.position();
            host.conditions.lock().fails_commits = true;
            let doomed = host
                .stream()
                .run(Stmt::new("INSERT INTO words SELECT 'w1 ' || id FROM a UNION SELECT 'w2'"))
                .await;
            assert_eq!(
                (doomed.unwrap_err().code.as_str(), host.position()),
                (code::UNAVAILABLE, position),
                "{context}"
            );
            host.conditions.lock().fails_commits = false;
        }
        if is_overtaken && !stream.holds_write_lock() {
            host.stream().ok("UPDATE unread SET n = n + 1").await;
        }

        let answer =
            stream.run(Stmt::new(&sql)).await.map(|result| result.rows).map_err(|error| error.message);
        assert_eq!(answer, plain_answer(&plain, &sql), "{context}");
        replays += stream.report().replays;
        assert_eq!(stream.state().in_transaction(), !plain.is_autocommit(), "{context}");
        if plain.is_autocommit() && rng.random_bool(0.03) {
            assert!(contents(&host.plain().0) == contents(&plain), "the stored pages differ after {context}");
        }
    }
    drop(stream);
    _ = plain.execute_batch("ROLLBACK");
    assert!(
        contents(&host.plain().0) == contents(&plain),
        "the stored pages differ at the end of seed {seed}"
    );
    assert!(host.position() > 20, "seed {seed} hardly committed");
    assert_eq!(replays > 0, is_overtaken, "seed {seed}");
}

#[test]
fn random_sql_agrees_with_plain_sqlite() {
    run_seeds("0..24", async |seed| run_seed(seed, false).await);
}

#[test]
fn replayed_random_sql_agrees_with_plain_sqlite() {
    run_seeds("0..12", async |seed| run_seed(seed, true).await);
}

pub fn run_seeds(usual: &str, run_seed: impl AsyncFn(u64) + Copy + Send) {
    const THREADS: u64 = 4;
    let seeds = std::env::var("DIFFERENTIAL_SEEDS").unwrap_or(usual.to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let [first, end]: [u64; 2] = [first, end].map(|seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_time()
                    .start_paused(true)
                    .build()
                    .unwrap();
                (first + thread..end)
                    .step_by(THREADS as usize)
                    .for_each(|seed| runtime.block_on(run_seed(seed)));
            });
        }
    });
}

#[tokio::test]
async fn replaced_text_functions_agree_with_sqlites_own() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut argument = |length_max, encoding| {
        let pieces = ["61", "61", "62", "20", "c3a9", "e282ac", "a9", "c3", "00", "31"];
        let hex: String =
            (0..rng.random_range(0..length_max)).map(|_| *pieces.choose(rng).unwrap()).collect();
        // SQLite's own `instr` reads past half a UTF-16 unit.
        let hex = if encoding != "UTF-8" && hex.len() % 4 == 2 { hex + "00" } else { hex };
        match rng.random_range(0..12) {
            0 => ["NULL", "11", "1.5", "'a1 b2'"].choose(rng).unwrap().to_string(),
            1..3 => format!("x'{hex}'"),
            _ => format!("CAST(x'{hex}' AS TEXT)"),
        }
    };
    for encoding in ["UTF-8", "UTF-16le"] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let plain = Connection::open(&file).unwrap();
        plain.execute_batch(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (n)")).unwrap();
        let storage = MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
        storage.load(&std::fs::read(&file).unwrap().into());
        let mut stream = TestDb::on(storage, |_| {}).stream();
        for _ in 0..3000 {
            let (a, b, c) = (argument(9, encoding), argument(4, encoding), argument(3, encoding));
            let calls = ["instr", "trim", "ltrim", "rtrim"].map(|name| format!("{name}({a}, {b})"));
            let others = [format!("replace({a}, {b}, {c})"), format!("unhex({a}, ' é')")];
            for call in calls.into_iter().chain(others) {
                let sql = format!("SELECT typeof({call}), hex({call})");
                assert_eq!(
                    Ok(stream.run(Stmt::new(&sql)).await.unwrap().rows),
                    plain_answer(&plain, &sql),
                    "{encoding}: {sql}"
                );
            }
        }
    }
}
