//! A large transaction splits a full index page in two, where plain SQLite shares it with two neighbours.

use crate::host::{Client, TestDb};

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
