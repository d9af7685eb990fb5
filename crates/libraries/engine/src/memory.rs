//! A host that keeps every page in memory, for tests and benchmarks.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_hrana::{Error, code};
use tokio::sync::OwnedMutexGuard;

use crate::storage::{Commit, Snapshot, Storage, WriteLock};

/// Versions share runs of this many pages, so that a commit copies little.
const RUN_PAGES: usize = 64;

#[derive(Clone)]
pub struct MemoryStorage {
    page_size: PageSize,
    latest: Arc<Mutex<Arc<Version>>>,
    writer: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Default)]
struct Version {
    position: Position,
    epoch: u64,
    page_count: u32,
    runs: Vec<Arc<Vec<Bytes>>>,
}

impl MemoryStorage {
    pub fn new(page_size: PageSize) -> Self {
        Self { page_size, latest: Arc::default(), writer: Arc::default() }
    }

    /// Replaces the whole database with a SQLite file, as a restore does.
    pub fn load(&self, file: &Bytes) {
        let mut latest = self.latest.lock();
        let mut version =
            Version { position: latest.position.next(), epoch: latest.epoch + 1, ..Version::default() };
        for page in file.chunks(self.page_size.bytes()) {
            version.page_count += 1;
            version.set(PageNo(version.page_count), file.slice_ref(page));
        }
        *latest = version.into();
    }

    /// The database as a SQLite file.
    pub fn file(&self) -> Bytes {
        let latest = self.latest.lock().clone();
        (1..=latest.page_count).map(|page| latest.get(PageNo(page))).collect::<Vec<_>>().concat().into()
    }
}

impl Version {
    fn get(&self, page: PageNo) -> Bytes {
        assert!((1..=self.page_count).contains(&page.0), "page {page} does not exist");
        self.runs[page.0 as usize / RUN_PAGES][page.0 as usize % RUN_PAGES].clone()
    }

    fn set(&mut self, page: PageNo, image: Bytes) {
        let run = page.0 as usize / RUN_PAGES;
        self.runs.resize_with(self.runs.len().max(run + 1), || vec![Bytes::new(); RUN_PAGES].into());
        Arc::make_mut(&mut self.runs[run])[page.0 as usize % RUN_PAGES] = image;
    }
}

impl Storage for MemoryStorage {
    fn page_size(&self) -> PageSize {
        self.page_size
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(self.latest.lock().clone())
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        let latest = self.latest.clone();
        self.writer
            .clone()
            .lock_owned()
            .map(|guard| Ok(Box::new(Lock { latest, _guard: guard }) as _))
            .boxed()
    }
}

impl Snapshot for Version {
    fn position(&self) -> Position {
        self.position
    }

    fn page_count(&self) -> u32 {
        self.page_count
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        Some(self.get(page))
    }

    fn read(&self, page: PageNo, _: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        std::future::ready(Ok(self.get(page))).boxed()
    }

    fn prefetch(&self, _: &[PageNo]) {}
}

struct Lock {
    latest: Arc<Mutex<Arc<Version>>>,
    _guard: OwnedMutexGuard<()>,
}

impl WriteLock for Lock {
    fn commit(self: Box<Self>, commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        async move {
            let base = self.latest.lock().clone();
            assert_eq!(commit.base, base.position, "a stale transaction committed");
            let mut next =
                Version { position: base.position.next(), page_count: commit.page_count, ..(*base).clone() };
            let mut added = base.page_count;
            for change in commit {
                let change = change.map_err(|error| Error::new(code::UNAVAILABLE, error.to_string()))?;
                assert!(change.old.is_none_or(|old| old == base.get(change.page)), "an old image is wrong");
                added += u32::from(change.page.0 == added + 1);
                next.set(change.page, change.new);
            }
            assert!(added >= next.page_count, "a commit left out a page that it adds");
            let next = Arc::new(next);
            *self.latest.lock() = next.clone();
            drop(self);
            Ok(next as _)
        }
        .boxed()
    }
}
