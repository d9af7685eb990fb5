//! Snapshots as the engine reads them, and the fetches behind their page faults.
//!
//! A fetch runs in a task of its own, and everyone who wants the same version of a page waits for that one.

use std::sync::{Arc, Once};
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tidewell_core::{HeadRef, PageNo, PageSize, Position};
use tidewell_hrana::Error;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{PageError, ReadPages};

use super::ahead::{Ahead, Fetch};
use super::server;
use super::versions::{Found, Snapshot, Versions};
use crate::claim::Claim;
use crate::failure;

/// Prefetches beyond this much for one database are dropped.
const FETCHING_BYTES_MAX: usize = 32 << 20;
/// Neighbouring pages share a call. Distant ones don't, so that none waits for another's store request.
const RUN_GAP_MAX: u32 = 8;
const RUN_BYTES_MAX: usize = 256 << 10;
/// A small database's first miss brings the start of its file, which the page server got with the head. One call for
/// all of that costs less than one for each page that a statement needs.
const SMALL_BYTES_MAX: usize = 256 << 10;

/// A page, and the committed position to read it at.
type Version = (PageNo, Position);

pub struct Pages {
    pub claim: Arc<Claim>,
    pub page_size: PageSize,
    versions: Arc<Mutex<Versions>>,
    /// Locked before `versions`.
    fetching: Mutex<Fetching>,
}

/// The fetch that brings each version, and its index there.
type Fetching = FxHashMap<Version, (Fetch, usize)>;

impl Pages {
    pub fn new(claim: Arc<Claim>, start: Snapshot) -> Arc<Self> {
        let versions = claim.context.cache.attach(claim.key, start);
        Arc::new(Self { page_size: claim.row().page_size, claim, versions, fetching: Mutex::default() })
    }

    pub fn versions(&self) -> MutexGuard<'_, Versions> {
        self.versions.lock()
    }

    /// A snapshot at the tip.
    pub fn snapshot(self: &Arc<Self>) -> Arc<dyn tidewell_engine::Snapshot> {
        let mut versions = self.versions();
        Arc::new(View {
            pages: self.clone(),
            at: versions.open(),
            epoch: versions.start(),
            first_miss: Once::new(),
            ahead: Mutex::default(),
        })
    }

    fn start_fetch(
        self: &Arc<Self>,
        fetching: &mut Fetching,
        snapshot: Position,
        wanted: Vec<Version>,
    ) -> Fetch {
        let fetch = Fetch::default();
        fetching.extend(wanted.iter().enumerate().map(|(index, key)| (*key, (fetch.clone(), index))));
        let (pages, done) = (self.clone(), fetch.clone());
        self.claim.context.spawn(async move {
            let images = pages.fetch(snapshot, &wanted).await;
            {
                let (mut fetching, mut versions) = (pages.fetching.lock(), pages.versions());
                for (&(page, at), image) in wanted.iter().zip(images.iter().flatten()) {
                    versions.fetched(page, snapshot, at, image);
                }
                wanted.iter().for_each(|version| drop(fetching.remove(version)));
                if fetching.is_empty() {
                    fetching.shrink_to(16);
                }
            }
            done.set(images).expect("a fetch ends once");
        });
        fetch
    }

    async fn fetch(&self, snapshot: Position, wanted: &[Version]) -> Result<Vec<Bytes>, ComputeError> {
        let (started, metrics) = (Instant::now(), &self.claim.context.metrics);
        // Another term may fill an uncommitted position with other changes, and older snapshots share what is fetched.
        let unchanged_until = snapshot.min(self.versions().committed());
        let images = self.read_checked(unchanged_until, wanted).await;
        metrics.fetched_pages.inc_by(wanted.len() as u64);
        metrics.fetch_seconds.observe(started.elapsed().as_secs_f64());
        images.map_err(server::refusal)
    }

    async fn read_checked(
        &self,
        unchanged_until: Position,
        wanted: &[Version],
    ) -> Result<Vec<Bytes>, PageError> {
        let database = self.claim.database();
        let request = ReadPages { database, pages: wanted.to_vec(), unchanged_until };
        let reply = server::ask(&self.claim, &request).await?;
        let named = reply.pages.iter().map(|(page, at, image)| ((*page, *at), image.len()));
        if reply.database != database || !named.eq(wanted.iter().map(|key| (*key, self.page_size.bytes()))) {
            tracing::error!(%database, "a page server answered with other pages than those asked for");
            return Err(PageError::Unavailable("the page server answered with the wrong pages".to_owned()));
        }
        Ok(reply.pages.into_iter().map(|(_, _, image)| image).collect())
    }
}

struct View {
    pages: Arc<Pages>,
    at: Snapshot,
    epoch: Position,
    first_miss: Once,
    /// Locked last.
    ahead: Mutex<Ahead>,
}

impl View {
    fn find(&self, page: PageNo) -> Result<Bytes, Version> {
        match self.pages.versions().find(page, self.at.position) {
            Found::Image(image) => Ok(image.clone()),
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

    fn read(&self, page: PageNo) -> BoxFuture<'_, Result<Bytes, Error>> {
        let pages_in = |bytes| (bytes / self.pages.page_size.bytes()) as u32;
        if self.at.page_count <= pages_in(SMALL_BYTES_MAX) {
            let start = || (1..=pages_in(HeadRef::FILE_START_BYTES)).map(PageNo).collect::<Vec<_>>();
            self.first_miss.call_once(|| self.prefetch(&start()));
        }
        let mut fetching = self.pages.fetching.lock();
        let found = self.find(page).map_err(|version| match fetching.get(&version) {
            Some(joined) => joined.clone(),
            None => (self.pages.start_fetch(&mut fetching, self.at.position, vec![version]), 0),
        });
        Box::pin(async move {
            match found {
                Ok(image) => Ok(image),
                Err((fetch, index)) => match fetch.wait().await {
                    Ok(images) => Ok(images[index].clone()),
                    Err(failure) => Err(failure::for_statement(failure.clone())),
                },
            }
        })
    }

    fn prefetch(&self, pages: &[PageNo]) {
        let page_bytes = self.pages.page_size.bytes();
        let mut fetching = self.pages.fetching.lock();
        let room = (FETCHING_BYTES_MAX / page_bytes).saturating_sub(fetching.len());
        let exist = pages.iter().filter(|page| (1..=self.at.page_count).contains(&page.0));
        let missing: Vec<_> = exist.filter_map(|page| self.find(*page).err()).collect();
        let mut wanted: Vec<_> =
            missing.iter().copied().filter(|version| !fetching.contains_key(version)).take(room).collect();
        wanted.sort_unstable();
        wanted.dedup();
        let runs = wanted.chunk_by(|(left, _), (right, _)| right.0 - left.0 <= RUN_GAP_MAX);
        for run in runs.flat_map(|run| run.chunks(RUN_BYTES_MAX / page_bytes)) {
            self.pages.start_fetch(&mut fetching, self.at.position, run.to_vec());
        }
        let (mut ahead, all) = (self.ahead.lock(), &self.pages.claim.context.cache.room_ahead);
        for (version, fetch) in missing.iter().filter_map(|version| fetching.get_key_value(version)) {
            ahead.keep(version.0, fetch.clone(), page_bytes, all);
        }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        self.pages.versions().close(self.at.position);
    }
}
