//! Snapshots as the engine reads them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tidewell_allocator::prefetch;
use tidewell_core::{HeadRef, PageNo, PageSize, Position, ReadClass};
use tidewell_engine::Leaf;
use tidewell_hrana::Error;
use tokio::sync::{Notify, Semaphore};

use super::ahead::Ahead;
use super::fetching::{Fetch, Fetching, Version};
use super::fill::Fill;
use super::gather::{Misses, RECALLS_AT_ONCE};
use super::outage::Outages;
use super::paging::Paging;
use super::trail::Trail;
use super::versions::{Found, Snapshot, Versions};
use crate::claim::Claim;
use crate::failure;

/// Prefetches beyond this much for one database are dropped.
const FETCHING_BYTES_MAX: usize = 32 << 20;

pub struct Pages {
    pub claim: Arc<Claim>,
    pub paging: Arc<Paging>,
    pub page_size: PageSize,
    pub outages: Outages,
    versions: Arc<Mutex<Versions>>,
    /// Locked before `versions`.
    pub(super) fetching: Mutex<Fetching>,
    pub(super) trail: Trail,
    pub(super) misses: Mutex<Misses>,
    pub(super) recall_turns: Semaphore,
    /// Locked after `fetching`, and before `versions`.
    pub(super) fill: Mutex<Fill>,
    pub(super) line_has_moved: Notify,
    /// Pages that came with others, until the engine has counted them.
    pub(super) unasked: Mutex<Vec<PageNo>>,
    /// How many pages have come from page servers.
    pub fetched: AtomicU64,
    /// Those of them that a fill brought.
    pub filled: AtomicU64,
    /// How many have come from the disk cache.
    pub recalled: AtomicU64,
    pub(super) is_asking_ahead: AtomicBool,
}

impl Pages {
    pub fn new(paging: &Arc<Paging>, claim: Arc<Claim>, start: Snapshot) -> Arc<Self> {
        let versions = paging.cache.attach(claim.key, claim.history, start);
        let pages = Arc::new(Self {
            page_size: claim.row().page_size,
            claim,
            paging: paging.clone(),
            outages: Outages::default(),
            versions,
            fetching: Mutex::default(),
            trail: Trail::default(),
            misses: Mutex::default(),
            recall_turns: Semaphore::new(RECALLS_AT_ONCE),
            fill: Mutex::default(),
            line_has_moved: Notify::new(),
            unasked: Mutex::default(),
            fetched: AtomicU64::new(0),
            filled: AtomicU64::new(0),
            recalled: AtomicU64::new(0),
            is_asking_ahead: AtomicBool::new(false),
        });
        // It may never read a page, and its page server would then look for none of its objects.
        if pages.versions().cached_bytes() > 0 {
            pages.ask_ahead_of_commits();
        }
        pages
    }

    /// See [`prefetch`].
    pub fn prefetch_state(&self) {
        prefetch(self);
        prefetch(&*self.claim);
        prefetch(&*self.versions);
    }

    pub fn versions(&self) -> MutexGuard<'_, Versions> {
        self.versions.lock()
    }

    /// Counts a writer as waiting for the lock until the result is dropped, which keeps these pages in the cache.
    pub fn note_waiter(&self) -> Waiter<'_> {
        self.versions().begin_wait();
        Waiter(self)
    }

    /// A snapshot at the tip.
    pub fn snapshot(self: &Arc<Self>) -> Arc<dyn tidewell_engine::Snapshot> {
        let mut versions = self.versions();
        Arc::new(View {
            pages: self.clone(),
            at: versions.open(),
            epoch: versions.start(),
            ahead: Mutex::default(),
        })
    }
}

pub struct Waiter<'a>(&'a Pages);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.versions().end_wait(Instant::now());
    }
}

struct View {
    pages: Arc<Pages>,
    at: Snapshot,
    epoch: Position,
    /// Locked last.
    ahead: Mutex<Ahead>,
}

impl View {
    fn is_small(&self) -> bool {
        self.at.page_count as usize * self.pages.page_size.bytes() <= HeadRef::SMALL_BYTES_MAX
    }

    fn missing(&self, pages: impl Iterator<Item = PageNo>) -> impl Iterator<Item = Version> {
        pages
            .filter(|page| (1..=self.at.page_count).contains(&page.0))
            .filter_map(|page| self.find(page).err())
    }

    fn fetch_ahead(&self, pages: &[PageNo], class: ReadClass, route: Option<Bytes>) {
        let page_bytes = self.pages.page_size.bytes();
        let mut fetching = self.pages.fetching.lock();
        let room = (FETCHING_BYTES_MAX / page_bytes).saturating_sub(fetching.len());
        let missing: Vec<_> = self.missing(pages.iter().copied()).collect();
        self.pages.fetch(&mut fetching, self.at, &missing, class, room, route);
        let (mut ahead, all) = (self.ahead.lock(), &self.pages.paging.cache.room_ahead);
        for (version, fetch) in missing.iter().filter_map(|version| fetching.get_key_value(version)) {
            ahead.keep(version.0, fetch.clone(), page_bytes, all);
        }
    }

    /// The fetch may have been another snapshot's.
    fn keep_onward(&self, fetch: &Fetch) {
        let onward = std::mem::take(&mut *fetch.onward.lock());
        for ((page, _), image) in
            onward.into_iter().filter(|(version, _)| self.find(version.0) == Err(*version))
        {
            let (bytes, arrived) = (image.len(), Fetch { image: Ok(image).into(), ..Fetch::default() });
            self.ahead.lock().keep(page, arrived.into(), bytes, &self.pages.paging.cache.room_ahead);
        }
    }

    fn find(&self, page: PageNo) -> Result<Bytes, Version> {
        match self.pages.versions().find(page, self.at.position) {
            Found::Image(image) => Ok(image),
            Found::At(at) => self.ahead.lock().get(page).ok_or((page, at)),
        }
    }
}

impl tidewell_engine::Snapshot for View {
    fn position(&self) -> Position {
        self.at.position
    }

    fn page_count(&self) -> u32 {
        self.at.page_count
    }

    fn epoch(&self) -> u64 {
        self.epoch.0
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        self.find(page).ok()
    }

    fn preload(&self, pages: &[PageNo]) {
        let versions = self.pages.versions();
        pages.iter().filter_map(|page| versions.peek(*page)?.first()).for_each(tidewell_allocator::prefetch);
    }

    fn read(&self, page: PageNo, class: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        let mut fetching = self.pages.fetching.lock();
        let found = self.find(page).map_err(|version| {
            if !self.is_small() {
                self.pages.note_miss(page);
            }
            if class.blocks_a_statement() && !fetching.contains_key(&version) {
                self.pages.count_misses(1);
            }
            self.pages.fetch(&mut fetching, self.at, &[version], class, 1, None);
            fetching[&version].clone()
        });
        Box::pin(async move {
            let fetch = match found {
                Ok(image) => return Ok(image),
                Err(fetch) => fetch,
            };
            let image = self.pages.outages.wait_for(&self.pages.claim, &fetch, class).await;
            self.keep_onward(&fetch);
            image.map_err(failure::for_statement)
        })
    }

    fn fetch_along(&self, page: PageNo, class: ReadClass, route: Bytes) {
        let mut fetching = self.pages.fetching.lock();
        if let Some(version) = self.missing([page].into_iter()).next() {
            if class.blocks_a_statement() && !fetching.contains_key(&version) {
                self.pages.count_misses(1);
            }
            self.pages.fetch(&mut fetching, self.at, &[version], class, 1, Some(route));
        }
    }

    fn gather(self: Arc<Self>, leaves: Vec<Leaf>) -> BoxFuture<'static, bool> {
        Box::pin(self.pages.clone().gather(leaves))
    }

    fn note_statement(&self, pages: &[PageNo], writes: bool, ends_transaction: bool) {
        if !self.is_small() {
            self.pages.note_statement(pages, writes, ends_transaction);
        }
    }

    fn take_unasked(&self) -> Vec<PageNo> {
        std::mem::take(&mut self.pages.unasked.lock())
    }

    fn prefetch(&self, pages: &[PageNo]) {
        self.fetch_ahead(pages, ReadClass::Prefetch, None);
    }

    fn prefetch_groups(&self, pages: &[PageNo]) {
        self.fetch_ahead(pages, ReadClass::Prefetch, Some(Bytes::new()));
    }

    fn guess(&self, pages: &[PageNo]) {
        self.fetch_ahead(pages, ReadClass::Speculative, None);
    }
}

impl Drop for View {
    fn drop(&mut self) {
        self.pages.versions().close(self.at.position);
    }
}
