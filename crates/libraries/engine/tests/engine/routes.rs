//! How many calls to a page server a cold request makes, where that server has every page at hand.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_engine::*;
use tidewell_hrana::{Error, NamedArg, Stmt, Value};

use crate::host::{Client, TestDb, numbers};

#[derive(Default)]
struct Tally {
    arrived: HashSet<PageNo>,
    /// Every read of a page that had arrived.
    used: Vec<PageNo>,
    calls: usize,
    /// A scout makes one for each statement of each pass.
    prefetches: usize,
    prefetched: HashSet<PageNo>,
}

struct Remote<T>(T, Arc<Mutex<Tally>>);

impl Storage for Remote<MemoryStorage> {
    fn page_size(&self) -> PageSize {
        self.0.page_size()
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(Arc::new(Remote(self.0.snapshot()?, self.1.clone())))
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        self.0.lock()
    }
}

impl Snapshot for Remote<Arc<dyn Snapshot>> {
    fn position(&self) -> Position {
        self.0.position()
    }

    fn page_count(&self) -> u32 {
        self.0.page_count()
    }

    fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        let mut tally = self.1.lock();
        tally.arrived.contains(&page).then(|| tally.used.push(page))?;
        self.0.cached(page)
    }

    fn read(&self, page: PageNo, class: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.fetch_along(page, class, Bytes::new());
        self.1.lock().used.push(page);
        tokio::time::sleep(Duration::from_millis(100)).then(move |()| self.0.read(page, class)).boxed()
    }

    fn prefetch(&self, pages: &[PageNo]) {
        let mut tally = self.1.lock();
        tally.prefetches += 1;
        tally.prefetched.extend(pages);
    }

    fn fetch_along(&self, page: PageNo, _: ReadClass, mut route: Bytes) {
        let (mut tally, mut next) = (self.1.lock(), vec![page]);
        tally.calls += usize::from(!tally.arrived.contains(&page));
        while let Some(page) = next.pop() {
            tally.arrived.insert(page);
            next.extend(follow_route(&mut route, page, &self.0.cached(page).unwrap()));
        }
    }
}

async fn application() -> TestDb {
    let others: String = (0..200).map(|n| format!("CREATE TABLE other{n} (a, b UNIQUE, c);")).collect();
    let script = format!(
        "{others}
         CREATE TABLE users (id INTEGER PRIMARY KEY, mail TEXT UNIQUE COLLATE NOCASE, team, seen, bio);
         CREATE INDEX by_team ON users (team, seen DESC);
         CREATE TABLE events (device, id, trace BLOB UNIQUE, note, PRIMARY KEY (device, id)) WITHOUT ROWID;
         {0} INSERT INTO users SELECT i, iif(i % 9, printf('%060dA', i), NULL), i % 700, i, zeroblob(400) FROM n;
         {0} INSERT INTO events SELECT i % 50, i, CAST(printf('%060d', i) AS BLOB), zeroblob(600) FROM n;",
        numbers(20_000)
    );
    TestDb::new(&script).await
}

fn cold(source: &TestDb) -> (Database, Arc<Mutex<Tally>>) {
    let (storage, tally) = (MemoryStorage::new(PageSize::DEFAULT), Arc::<Mutex<Tally>>::default());
    storage.load(&source.storage.file());
    (Database::new(Config::new(std::env::temp_dir()).into(), Arc::new(Remote(storage, tally.clone()))), tally)
}

#[tokio::test(start_paused = true)]
async fn the_schema_takes_one_call_and_a_row_one_more_with_no_page_wasted() {
    let source = application().await;
    let with = |sql, args: &[Value]| Stmt::new(sql).with_args(args.to_vec());
    let named_args = vec![NamedArg { name: "id".into(), value: Value::Float(7001.0) }];
    let trace = Value::Blob(format!("{:060}", 12_345).into());
    for (stmt, needs_scout) in [
        (Stmt::new("SELECT seen FROM users WHERE id = 12345"), false),
        (Stmt { named_args, ..Stmt::new("SELECT seen FROM users WHERE id = :id LIMIT 1") }, false),
        (with("SELECT seen FROM users WHERE mail = ?", &[format!("{:060}a", 12_346).into()]), false),
        (
            with("SELECT length(note) FROM events WHERE id = ? AND device = ?", &[4321.into(), 21.into()]),
            false,
        ),
        (with("SELECT length(note) FROM events WHERE trace = ?", &[trace]), false),
        (with("SELECT mail FROM users WHERE team = ? ORDER BY seen LIMIT 1", &[5.into()]), true),
        (with("SELECT mail FROM users WHERE team = 5 AND seen = ? LIMIT 1", &[7005.into()]), true),
        (with("SELECT (SELECT seen FROM users WHERE id = ?), (SELECT 1 FROM other1)", &[9.into()]), true),
    ] {
        let (database, tally) = cold(&source);
        let rows = database.session(SessionState::default()).run(stmt.clone()).await.unwrap().rows;
        assert_eq!(
            (rows.len(), &rows),
            (1, &source.stream().run(stmt.clone()).await.unwrap().rows),
            "{stmt:?}"
        );
        let tally = tally.lock();
        let trees_without_a_key = usize::from(stmt.sql.as_ref().unwrap().contains("other1"));
        assert_eq!(tally.calls, 2 + trees_without_a_key, "{stmt:?}");
        assert!(tally.arrived.iter().all(|page| tally.used.contains(page)), "{stmt:?}");
        assert_eq!(tally.prefetches > 0, needs_scout, "{stmt:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_descends_each_tree_in_one_call() {
    let source = application().await;
    for (sql, trees) in [
        ("UPDATE users SET bio = zeroblob(400) WHERE id = 777", 1),
        ("UPDATE events SET note = zeroblob(600) WHERE device = 21 AND id = 4321", 1),
        ("INSERT OR IGNORE INTO events VALUES (21, 4321, NULL, NULL)", 1),
    ] {
        let (database, tally) = cold(&source);
        database.session(SessionState::default()).ok(sql).await;
        assert_eq!(tally.lock().calls, 1 + trees, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_sqlite_converts_ends_its_route_and_changes_no_answer() {
    let (database, tally) = cold(&application().await);
    let mut stream = database.session(SessionState::default());
    assert_eq!(stream.ok("SELECT seen FROM users WHERE id = '4000'").await, "4000");
    assert_eq!(stream.ok("SELECT seen FROM users WHERE mail = 4000").await, "");
    let tally = tally.lock();
    assert!(tally.arrived.iter().all(|page| tally.used.contains(page)));
}

#[tokio::test(start_paused = true)]
async fn later_scouts_read_the_schema_only_if_it_has_changed() {
    let (database, tally) = cold(&application().await);
    let mut stream = database.session(SessionState::default());
    stream.ok("SELECT 1").await;
    let schema_leaf = *tally.lock().arrived.iter().max().unwrap();
    let mut schema_reads = async |sql: &str, ddl: &str| {
        stream.script(ddl).await;
        let before = tally.lock().used.len();
        tally.lock().prefetched.clear();
        assert_eq!(stream.ok(sql).await, "3");
        let tally = tally.lock();
        assert!(!tally.prefetched.is_empty(), "no scout found anything for {sql}");
        tally.used[before..].iter().filter(|page| **page == schema_leaf).count()
    };
    let count =
        |table, n| format!("SELECT count(bio) FROM {table} WHERE id IN ({n}, {n} + 6000, {n} + 12000)");
    assert_eq!(schema_reads(&count("users", 1000), "").await, 1);
    assert_eq!(schema_reads(&count("users", 2000), "").await, 0);
    assert!(schema_reads(&count("people", 3000), "ALTER TABLE users RENAME TO people").await > 0);
    assert_eq!(schema_reads(&count("people", 4000), "").await, 0);
}
