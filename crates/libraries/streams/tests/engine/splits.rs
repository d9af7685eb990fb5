//! A large transaction splits a full index page in two, where plain SQLite shares it with two neighbours.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::Stmt;

use crate::differential::{plain_answer, run_seeds};
use crate::host::{Client, TestDb, numbers};

const SCHEMA: &str = "CREATE TABLE t (a, time); CREATE INDEX i ON t (a, time)";
const RANDOM: &str = "printf('%08x', i * i % 1000003 * 2654435761 % 4294967296)";
const ROWS: u32 = 40_000;

fn insert(key: &str, first: u32, rows: u32) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {first} + {rows})
         INSERT INTO t SELECT {key}, printf('%020d', i) FROM n"
    )
}

/// With the engine and then with plain SQLite: how many old pages were mostly rewritten while the table doubled, and how
/// full its index is then, in percent.
async fn double(key: &str, rows_a_commit: u32) -> [(usize, u32); 2] {
    let db = TestDb::new(&format!("{SCHEMA}; {}", insert(key, 0, ROWS))).await;
    let (plain, path) = db.plain();
    plain.execute_batch("PRAGMA synchronous = OFF").unwrap();
    let files = || [db.storage.file().to_vec(), std::fs::read(&path).unwrap()];
    let (mut before, mut rewritten) = (files(), [0; 2]);
    for first in (ROWS..2 * ROWS).step_by(rows_a_commit as usize) {
        db.stream().ok(&insert(key, first, rows_a_commit)).await;
        plain.execute_batch(&insert(key, first, rows_a_commit)).unwrap();
        if first % 400 == 0 {
            let after = files();
            for (count, (old, new)) in rewritten.iter_mut().zip(before.iter().zip(&after)) {
                let changed = |(old, new): (&[u8], &[u8])| {
                    old.chunks(64).zip(new.chunks(64)).filter(|(a, b)| a != b).count()
                };
                *count +=
                    old.chunks(4096).zip(new.chunks(4096)).map(changed).filter(|&lines| lines > 20).count();
            }
            before = after;
        }
    }
    let (ours, _path) = db.plain();
    assert_eq!(ours.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0)).unwrap(), "ok");
    let fill = "SELECT 100 - 100 * unused / pgsize FROM dbstat('main', 1) WHERE name = 'i'";
    let fills = [ours, plain].map(|it| it.query_row(fill, [], |row| row.get(0)).unwrap());
    [0, 1].map(|side| (rewritten[side], fills[side]))
}

#[tokio::test]
async fn random_keys_rewrite_fewer_pages() {
    let [ours, plain] = double(RANDOM, 100).await;
    assert!(2 * ours.0 < plain.0 && ours.1 > 62, "{ours:?} {plain:?}");
}

#[tokio::test]
async fn runs_of_ascending_keys_still_fill_their_pages() {
    let [ours, plain] = double("i * i % 1000003 % 60", 50).await;
    assert!(ours.0 < plain.0 && ours.1 > 80, "{ours:?} {plain:?}");
}

#[tokio::test]
async fn long_entries_leave_what_plain_sqlite_does() {
    let [ours, plain] = double(&format!("{RANDOM} || printf('%80s', '')"), 400).await;
    assert_eq!(ours, plain);
}

#[tokio::test]
async fn small_transactions_leave_what_plain_sqlite_does() {
    let [ours, plain] = double(RANDOM, 2).await;
    assert_eq!(ours, plain);
}

/// Most keys are short enough to split a page, and some of their neighbours overflow.
fn random_write(rng: &mut StdRng, time: u32) -> String {
    let (table, number) = (["t", "w"].choose(rng).unwrap(), rng.random_range(0..256));
    let key = ["printf('%-*x', iif(h % 23, h % 60, h % 3000), h)", "'user ' || (h % 5)"].choose(rng).unwrap();
    let range = format!("a BETWEEN '{number:02x}' AND '{number:02x}g'");
    match rng.random_range(0..12) {
        0..6 => format!(
            "{} INSERT INTO {table} SELECT {key}, printf('%012d', i) FROM
               (SELECT i, i * i % 1000003 * 2654435761 % 4294967291 AS h FROM (SELECT i + {time} AS i FROM n))",
            numbers(number + 1)
        ),
        6 | 7 => format!("DELETE FROM {table} WHERE {range} OR time % 256 = {number}"),
        8 => format!("UPDATE {table} SET a = substr(a, 2) || 'longer' WHERE {range}"),
        9 => "SAVEPOINT s".to_owned(),
        10 => "ROLLBACK TO s".to_owned(),
        _ => "RELEASE s".to_owned(),
    }
}

#[test]
fn split_trees_hold_what_plain_sqlites_do() {
    run_seeds("0..4", async |seed| {
        let (rng, page_size) = (&mut StdRng::seed_from_u64(seed), 512 << (seed % 4));
        let mut plain = Connection::open_in_memory().unwrap();
        let other = "CREATE TABLE w (a, time, PRIMARY KEY (a, time)) WITHOUT ROWID";
        plain.execute_batch(&format!("PRAGMA page_size = {page_size}; {SCHEMA}; {other}")).unwrap();
        let storage = MemoryStorage::new(page_size.try_into().unwrap());
        storage.load(&plain.serialize("main").unwrap().to_vec().into());
        let db = TestDb::on(storage, |_| {});
        let (mut stream, mut times) = (db.stream(), (0..).step_by(256));
        for _ in 0..40 {
            let end = if rng.random_bool(0.1) { "ROLLBACK" } else { "COMMIT" };
            let writes: Vec<_> = times.by_ref().take(12).map(|time| random_write(rng, time)).collect();
            for sql in ["BEGIN"].into_iter().chain(writes.iter().map(String::as_str)).chain([end]) {
                let answer =
                    stream.run(Stmt::new(sql)).await.map(|it| it.rows).map_err(|error| error.message);
                assert_eq!(answer, plain_answer(&plain, sql), "seed {seed}: {sql}");
            }
        }
        let (ours, _path) = db.plain();
        let agree = |sql| plain_answer(&ours, sql).unwrap() == plain_answer(&plain, sql).unwrap();
        for sql in ["PRAGMA integrity_check", "SELECT * FROM t ORDER BY a, time", "SELECT * FROM w"] {
            assert!(agree(sql), "seed {seed}: {sql}");
        }
        assert!(!agree("SELECT path, ncell FROM dbstat"), "seed {seed} split no page in two");
    });
}
