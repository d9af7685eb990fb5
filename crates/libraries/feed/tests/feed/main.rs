//! A snapshot and the changes after it must equal the database at each position, as plain SQLite reads it.

mod host;
mod random_sql;
mod shapes;

use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tidewell_core::{Position, Timestamp};
use tidewell_faults::client::mirror::{self, Mirror};
use tidewell_feed::{Definitions, Known, Place, Transactions, Wanted, read};

use crate::host::{Host, run, stream};

struct Consumer<'a> {
    host: &'a Host,
    definitions: Definitions,
    place: Option<Place>,
    known: Known,
    mirror: Mirror,
}

impl<'a> Consumer<'a> {
    fn new(host: &'a Host) -> Self {
        Self {
            host,
            definitions: Definitions::default(),
            place: None,
            known: Known::default(),
            mirror: Mirror::default(),
        }
    }

    /// One call's transactions. Each whole one is compared with the database, and so is the position that is reached.
    async fn ask(&mut self, to: Position, limit: usize) -> Vec<Value> {
        let (mut sink, wanted) = (Transactions::new(limit, Timestamp(1)), Wanted { tables: None, to });
        let from = self.place.take();
        // Some calls go to another gateway, and some have little room.
        match (limit as u64 + to.0) % 5 {
            0 => self.known = Known::default(),
            1 => self.known.set_room(64 << 10),
            _ => {}
        }
        let place = read(self.host, &self.definitions, &wanted, from.clone(), &mut self.known, &mut sink)
            .await
            .unwrap();
        assert_ne!(Some(&place), from.as_ref(), "a call got nowhere");
        let all = mirror::parse(&[b"[", &sink.json[..], b"]"].concat()).unwrap().as_array().unwrap().clone();
        assert!(all.iter().map(|it| it["changes"].as_array().unwrap().len()).sum::<usize>() <= limit);
        for transaction in &all {
            self.mirror.apply(transaction).unwrap();
            self.mirror.position.inspect(|position| self.compare(Position(*position)));
        }
        place.reached().filter(|it| Some(it.0) != self.mirror.position).inspect(|it| self.compare(*it));
        self.place = Some(place);
        all
    }

    fn compare(&self, position: Position) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.host.file(position)).unwrap();
        let verdict = self.mirror.require_same(&rusqlite::Connection::open(&file).unwrap());
        verdict.unwrap_or_else(|error| panic!("at position {position}: {error:#}"));
    }

    fn has_reached(&self, to: Position) -> bool {
        self.place.as_ref().is_some_and(|place| place.is_at(to))
    }

    /// The changes up to the newest position.
    async fn catch_up(&mut self) -> Vec<Value> {
        let mut changes = Vec::new();
        while !self.has_reached(self.host.newest()) {
            let transactions = self.ask(self.host.newest(), 10_000).await;
            changes.extend(transactions.iter().flat_map(|it| it["changes"].as_array().unwrap().clone()));
        }
        changes
    }
}

async fn follow_random_sql(seed: u64, page_bytes: u32, settings: &str) {
    println!("seed {seed}");
    let rng = &mut StdRng::seed_from_u64(seed);
    let start =
        if settings.is_empty() { String::new() } else { format!("{settings}; CREATE TABLE first (x)") };
    let (host, database) = Host::new(page_bytes, &start);
    let (mut main, mut consumer) = (stream(&database), Consumer::new(&host));
    run(&mut main, &random_sql::schema()).await.unwrap();
    let (first, mut replays) = (host.newest(), 0);
    for _ in 0..30 {
        for _ in 0..rng.random_range(1..16) {
            run(&mut main, &random_sql::statement(rng)).await.ok();
        }
        run(&mut main, "COMMIT").await.ok();
        run(&mut main, "ROLLBACK").await.ok();
        // This transaction is overtaken, and so is run again as it commits.
        let mut overtaken = stream(&database);
        let insert = format!("INSERT INTO words_log VALUES ({}, 0, zeroblob(2000))", rng.random::<u32>());
        run(&mut main, &insert).await.unwrap();
        run(&mut overtaken, &format!("BEGIN CONCURRENT; {insert}")).await.unwrap();
        let update = "UPDATE words_log SET k = 1 WHERE rowid = (SELECT max(rowid) FROM words_log)";
        run(&mut main, update).await.unwrap();
        replays += u32::from(run(&mut overtaken, "COMMIT").await.is_ok());
        if rng.random_ratio(1, 15) {
            host.restore(&host.file(Position(rng.random_range(first.0..=host.newest().0))));
        }
        if rng.random_ratio(1, 20) {
            consumer = Consumer::new(&host);
        }
        // It often stops within a transaction, and goes on when there are later ones.
        while !consumer.has_reached(host.newest()) && !rng.random_ratio(1, 30) {
            consumer.ask(host.newest(), *[1, 2, 7, 100, 1000].choose(rng).unwrap()).await;
        }
    }
    consumer.catch_up().await;
    assert!(replays > 0 && host.newest().0 > 80);
}

/// `FEED_SEEDS=FIRST..END` runs other seeds.
fn seeds() -> std::ops::Range<u64> {
    let text = std::env::var("FEED_SEEDS").unwrap_or("0..1".into());
    let (first, end) = text.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
async fn random_sql_on_usual_pages() {
    for seed in seeds() {
        follow_random_sql(4 * seed, 4096, "").await;
    }
}

#[tokio::test]
async fn random_sql_in_deep_trees() {
    for seed in seeds() {
        follow_random_sql(4 * seed + 1, 512, "").await;
    }
}

#[tokio::test]
async fn random_sql_while_auto_vacuum_moves_pages() {
    for seed in seeds() {
        follow_random_sql(4 * seed + 2, 512, &format!("PRAGMA auto_vacuum = {}", 1 + seed % 2)).await;
    }
}

#[tokio::test]
async fn random_sql_in_utf16() {
    for seed in seeds() {
        let encoding = ["UTF-16le", "UTF-16be"][seed as usize % 2];
        follow_random_sql(4 * seed + 3, 1024, &format!("PRAGMA encoding = '{encoding}'")).await;
    }
}

const DOCUMENTS: &str = "CREATE TABLE docs (id INTEGER PRIMARY KEY, body TEXT, n);
    WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO docs SELECT i, printf('%.*c', 20000, 'x'), 100 FROM n";

#[tokio::test]
async fn a_change_in_an_overflow_page_alone_is_found_without_a_scan() {
    let (host, database) = Host::new(4096, DOCUMENTS);
    let mut consumer = Consumer::new(&host);
    consumer.catch_up().await;
    run(&mut stream(&database), "UPDATE docs SET n = 101 WHERE id = 777").await.unwrap();
    host.pages_read.store(0, Relaxed);
    let changes = consumer.catch_up().await;
    let told = |it: &Value| json!([it["op"], it["key"], it["before"]["n"], it["after"]["n"]]);
    assert_eq!(Vec::from_iter(changes.iter().map(told)), [json!(["u", {"id": 777}, 100, 101])]);
    assert!(host.pages_read.load(Relaxed) < 20, "{:?} pages were read", host.pages_read);
}

#[tokio::test]
async fn a_whole_comparison_is_spread_over_calls_and_gives_only_what_differs() {
    let (host, database) = Host::new(4096, DOCUMENTS);
    let mut consumer = Consumer::new(&host);
    run(&mut stream(&database), "DELETE FROM docs WHERE id = 1999").await.unwrap();
    consumer.catch_up().await;
    host.restore(&host.file(Position(1)));
    assert!(consumer.ask(host.newest(), 10).await.is_empty());
    let changes = consumer.catch_up().await;
    assert_eq!(
        Vec::from_iter(changes.iter().map(|it| json!([it["op"], it["key"]]))),
        [json!(["c", {"id": 1999}])]
    );
}

#[tokio::test]
async fn text_that_is_not_utf8_comes_as_a_blob() {
    let (host, _) = Host::new(4096, "CREATE TABLE t (x); INSERT INTO t VALUES (CAST(x'61ff' AS TEXT))");
    let changes = Consumer::new(&host).catch_up().await;
    assert_eq!(changes[1]["after"], json!({"x": {"type": "blob", "base64": "Yf8="}}));
}

#[tokio::test]
async fn a_null_in_a_key_named_rowid_gives_no_other_rows_key() {
    let (host, _) =
        Host::new(4096, "CREATE TABLE t (rowid INT PRIMARY KEY); INSERT INTO t VALUES (2), (NULL)");
    let changes = Consumer::new(&host).catch_up().await;
    assert_eq!(
        [&changes[1]["key"], &changes[2]["key"]],
        [&json!({"rowid": 2}), &json!({"rowid": null, "_rowid_": 2})]
    );
}

/// One call's JSON, from a snapshot or from a place.
async fn answer(host: &Host, tables: Option<&[String]>, from: Option<Place>) -> (Vec<u8>, Place) {
    let (mut sink, wanted) = (Transactions::new(1000, Timestamp(1)), Wanted { tables, to: host.newest() });
    let place = read(host, &Definitions::default(), &wanted, from, &mut Known::default(), &mut sink).await;
    ([b"[", &sink.json[..], b"]"].concat(), place.unwrap())
}

#[tokio::test]
async fn a_table_that_is_only_named_like_a_shadow_is_followed_and_takes_writes() {
    for (index, name) in [
        ("fts5 (body, content='notes_content')", "notes_content"),
        ("FTS5 (body, cont = '')", "notes_content"),
        ("fts4 (body, content=notes_content)", "notes_content"),
        ("fts5 (body, columnsize=0)", "notes_docsize"),
    ] {
        let (host, database) = Host::new(4096, "");
        let others =
            "CREATE VIRTUAL TABLE a USING fts5 (x UNINDEXED, y, content='', contentless_unindexed=1);
            CREATE VIRTUAL TABLE b USING fts3 (content); CREATE VIRTUAL TABLE c USING fts4 (content)";
        let script =
            format!("CREATE TABLE {name} (body); CREATE VIRTUAL TABLE notes USING {index}; {others}");
        run(&mut stream(&database), &script).await.unwrap();
        run(&mut stream(&database), &format!("INSERT INTO {name} VALUES ('rope')")).await.expect(index);
        for shadow in ["a_content", "b_content", "c_content"] {
            run(&mut stream(&database), &format!("DELETE FROM {shadow}")).await.expect_err(shadow);
        }
        let snapshot = mirror::parse(&answer(&host, None, None).await.0).unwrap();
        let tables =
            snapshot[0]["changes"].as_array().unwrap().iter().map(|it| it["source"]["table"].clone());
        assert_eq!(Vec::from_iter(tables), [name, name], "{index}");
    }
}

#[tokio::test]
async fn a_read_of_many_changes_to_a_large_schema_lets_other_tasks_run() {
    let tables = String::from_iter((0..1000).map(|number| format!("CREATE TABLE t{number} (x);")));
    let (host, database) = Host::new(4096, &format!("BEGIN; {tables} COMMIT"));
    let wanted = ["t0".to_owned()];
    let mut place = answer(&host, Some(&wanted), None).await.1;
    run(&mut stream(&database), &"CREATE TABLE staging (a); DROP TABLE staging;".repeat(100)).await.unwrap();
    let (mut turns, newest) = (0, host.newest());
    let reading = async {
        while !place.is_at(newest) {
            place = answer(&host, Some(&wanted), Some(place.clone())).await.1;
        }
    };
    let mut reading = std::pin::pin!(tokio::task::unconstrained(reading));
    std::future::poll_fn(|context| {
        turns += 1;
        reading.as_mut().poll(context)
    })
    .await;
    assert!(turns > 10, "it went through 200,000 rows of the schema in {turns} turns");
}

#[tokio::test]
async fn a_read_asks_for_room_for_a_large_row_and_its_json() {
    for value in ["printf('%.*c', 1000000, char(1))", "zeroblob(1000000)", "printf('%.*c', 1000000, 'a')"] {
        let (host, _) =
            Host::new(4096, &format!("CREATE TABLE t (x PRIMARY KEY); INSERT INTO t VALUES ({value})"));
        let held = 1_000_000 + answer(&host, None, None).await.0.len();
        assert!(
            (held..held + 1_100_000).contains(&host.room.load(Relaxed)),
            "{value}: {:?} for {held}",
            host.room
        );
    }
}

#[tokio::test]
async fn no_forged_place_panics() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (host, database) = Host::new(512, "");
    let mut main = stream(&database);
    run(&mut main, &random_sql::schema()).await.unwrap();
    for _ in 0..60 {
        run(&mut main, &random_sql::statement(rng)).await.ok();
    }
    let (definitions, wanted) = (Definitions::default(), Wanted { tables: None, to: host.newest() });
    let mut accepted = 0;
    for _ in 0..3000 {
        let mut path = || Vec::from_iter((0..rng.random_range(0..4)).map(|_| rng.random_range(0..3)));
        let paths = json!([path(), path()]);
        let part = json!({
            "is_snapshot": rng.random::<bool>(),
            "has_begun": rng.random::<bool>(),
            "table": rng.random_range(0..20),
            "stage": (["Start", "Removals", "Rest"].choose(rng)),
            "paths": rng.random::<bool>().then_some(paths),
        });
        let place =
            json!({"position": rng.random_range(0..wanted.to.0 + 2), "committed_at": 0, "part": part});
        let (from, mut sink) = (serde_json::from_value(place).unwrap(), Transactions::new(5, Timestamp(1)));
        let outcome = read(&host, &definitions, &wanted, Some(from), &mut Known::default(), &mut sink).await;
        accepted += u32::from(outcome.is_ok());
    }
    assert!((1000..3000).contains(&accepted), "{accepted}");
}
