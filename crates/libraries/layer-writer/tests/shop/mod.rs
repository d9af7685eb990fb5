//! A real B-tree database, and a store whose every read takes one tick of a paused clock, so that the time which a
//! cold read takes is its number of requests in series.

#![allow(dead_code, reason = "each test uses a part")]

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::prelude::*;
use rusqlite::Connection;
use tidewell_core::*;
use tidewell_layer_format::Retention;
use tidewell_layer_reader::*;
use tidewell_layer_writer::*;

pub const SHAPE: TreeShape = TreeShape::SQLITE;
pub const ID: DatabaseId = DatabaseId(1);
pub const TICK: Duration = Duration::from_secs(1);

pub struct Shop {
    pub store: Store,
    pub rng: StdRng,
    pub head: Option<HeadRef>,
    pub sql: Connection,
    folder: tempfile::TempDir,
    size: PageSize,
    shape: Option<TreeShape>,
    rows: i64,
    file: Bytes,
    timeline: Option<Timeline>,
}

/// What one cold read of some leaves took.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub rounds: u64,
    pub requests: u64,
    pub bytes: u64,
}

impl Shop {
    pub fn new(page_bytes: u32, shape: Option<TreeShape>, rowids: bool) -> Self {
        let kind = if rowids { "" } else { "WITHOUT ROWID" };
        let slow = ThrottleConfig { wait_get_per_call: TICK, ..ThrottleConfig::default() };
        let options = StoreOptions { hedge: false, ..StoreOptions::default() };
        let folder = tempfile::tempdir().unwrap();
        let sql = Connection::open(folder.path().join("db")).unwrap();
        sql.execute_batch(&format!(
            "PRAGMA page_size = {page_bytes}; PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;
             PRAGMA cache_size = -500000;
             CREATE TABLE orders(id INTEGER PRIMARY KEY, code TEXT, note TEXT) {kind};
             CREATE INDEX by_code ON orders(code);"
        ))
        .unwrap();
        Self {
            store: Store::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), options),
            rng: StdRng::seed_from_u64(1),
            size: page_bytes.try_into().unwrap(),
            head: None,
            rows: 0,
            file: Bytes::new(),
            timeline: None,
            sql,
            folder,
            shape,
        }
    }

    /// Adds rows with random index keys, and rewrites others at a new length.
    pub fn write(&mut self, inserts: usize, updates: usize) {
        let batch = self.sql.transaction().unwrap();
        let note = |rng: &mut StdRng| format!("{:032x}", rng.random::<u128>()).repeat(rng.random_range(1..6));
        for _ in 0..inserts {
            self.rows += 1;
            let row = (self.rows, format!("{:032x}", self.rng.random::<u128>()), note(&mut self.rng));
            batch.prepare_cached("INSERT INTO orders VALUES (?, ?, ?)").unwrap().execute(row).unwrap();
        }
        for _ in 0..updates {
            let row = (note(&mut self.rng), self.rng.random_range(1..=self.rows));
            batch.prepare_cached("UPDATE orders SET note = ? WHERE id = ?").unwrap().execute(row).unwrap();
        }
        batch.commit().unwrap();
    }

    fn reread(&mut self) -> Bytes {
        std::mem::replace(&mut self.file, std::fs::read(self.folder.path().join("db")).unwrap().into())
    }

    pub fn file_bytes(&self) -> u64 {
        self.file.len() as u64
    }

    pub async fn import(&mut self) {
        self.reread();
        let spool = Spool::new(self.folder.path(), self.size, self.shape);
        spool.write(PageNo(1), &self.file).unwrap();
        let mut roots = self.sql.prepare("SELECT 1 UNION SELECT rootpage FROM sqlite_schema").unwrap();
        let roots = roots.query_map([], |row| row.get(0).map(PageNo)).unwrap().map(Result::unwrap).collect();
        let import = Import::begin(&self.store, ID, spool.into(), roots);
        self.head = Some(import.await.unwrap().finish(None).await.unwrap());
        self.timeline = None;
    }

    /// Commits all that has been written as one record, and uploads it, keeping no history.
    pub async fn commit(&mut self, depth: Depth) {
        self.apply().await;
        self.upload(depth).await;
        // The second head lets go of the epoch that the first one closed.
        self.upload(if depth == Depth::Settle { depth } else { Depth::Log }).await;
        self.timeline.as_ref().unwrap().delete_garbage(Timestamp::now(), Generation(0)).await.unwrap();
    }

    pub async fn apply(&mut self) {
        let (old, bytes) = (self.reread(), self.size.bytes());
        if self.timeline.is_none() {
            self.timeline =
                Some(Timeline::open(&self.store, ID, self.size, self.head.as_ref()).await.unwrap());
        }
        let timeline = self.timeline.as_ref().unwrap();
        let pages: Vec<_> = self.file.chunks(bytes).map(|page| self.file.slice_ref(page)).collect();
        let with_old = |(at, new)| (PageNo(at as u32 + 1), old.chunks(bytes).nth(at), new);
        let record = Record {
            database: ID,
            term: Term(1),
            position: timeline.applied().position.next(),
            timestamp: Timestamp::now(),
            page_count: (self.file.len() / bytes) as u32,
            body: Body::Pages(PageChange::between(pages.iter().enumerate().map(with_old))),
            origin: None,
            touched: None,
        };
        timeline.apply(&record.encode()).await.unwrap();
        if let Some(shape) = self.shape {
            timeline.pack(shape).await.unwrap();
        }
    }

    /// Gives whether the database is then settled.
    pub async fn upload(&mut self, depth: Depth) -> bool {
        let timeline = self.timeline.as_ref().unwrap();
        let now = Timestamp::now();
        let retention = &Retention { now, history_ms: 0, grace_ms: 0, hold: None, pins: Some(Vec::new()) };
        let (generation, scratch) = (Generation(1), self.folder.path());
        let upload = Upload {
            depth,
            log_bytes_max: usize::MAX,
            generation,
            retention,
            shape: self.shape,
            lesson: None,
            scratch,
            is_past_0_3: true,
            is_past_0_4: true,
        };
        let head = timeline.upload(upload).await.unwrap();
        self.head = Some(head.reference().clone());
        timeline.recorded(head);
        timeline.backlog().settled
    }

    pub async fn checked(&self, view: &View, page: PageNo) -> Bytes {
        let image = view.read(page).await.unwrap();
        self.check(page, &image);
        image
    }

    pub fn check(&self, page: PageNo, image: &[u8]) {
        assert!(Some(image) == self.file.chunks(self.size.bytes()).nth(page.0 as usize - 1));
    }

    /// Wakes the database with nothing cached, and descends to a random leaf of each tree in turn.
    /// It reads each leaf's overflow too.
    pub async fn cold_read(&mut self, roots: &[u32]) -> Cost {
        let store = self.store.with_own_cache();
        let totals =
            || [&store.counters().requests, &store.counters().bytes_read].map(|total| total.load(Relaxed));
        let (began, before) = (tokio::time::Instant::now(), totals());
        let timeline = Timeline::open(&store, ID, self.size, self.head.as_ref()).await.unwrap();
        let position = timeline.applied().position;
        let view = timeline.view(position..=position).await.unwrap();
        for &root in [1].iter().chain(roots) {
            let mut next = Some(PageNo(root));
            while let Some(page) = next {
                let image = self.checked(&view, page).await;
                next =
                    SHAPE.children(page, &image).and_then(|children| children.choose(&mut self.rng).copied());
                for chain in SHAPE.chains(page, &image) {
                    let mut page = chain.first;
                    for _ in 0..chain.pages {
                        page = SHAPE.next_in_chain(page, &self.checked(&view, page).await).unwrap();
                    }
                    assert_eq!(page, PageNo(0));
                }
            }
        }
        let after = totals();
        Cost {
            rounds: began.elapsed().div_duration_f64(TICK).round() as u64,
            requests: after[0] - before[0],
            bytes: after[1] - before[1],
        }
    }
}
