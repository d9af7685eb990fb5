//! Fetches of pages from the page server. Each runs in a task of its own, for all who want that version of the page.
//!
//! A prefetch is one call, whose pages are streamed back and which is never repeated. A page that a statement is waiting
//! for is asked for by itself until it comes, even if a prefetch has it: that is what moves it up the server's queue.

use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{self, PageError, ReadPages};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::{Pages, server};

/// A prefetch that brings nothing for this long is given up.
const PREFETCH_PATIENCE: Duration = Duration::from_secs(10);

/// A page, and the committed position to read it at.
pub type Version = (PageNo, Position);

pub type Fetching = FxHashMap<Version, Arc<Fetch>>;

#[derive(Default)]
pub struct Fetch {
    pub image: SetOnce<Result<Bytes, ComputeError>>,
    /// The most urgent class in which it has been asked for by itself.
    demanded: Mutex<Option<ReadClass>>,
}

impl Pages {
    /// Joins or starts the fetch of one page, for the snapshot at `snapshot`.
    pub(super) fn fetch(
        self: &Arc<Self>,
        fetching: &mut Fetching,
        snapshot: Position,
        version: Version,
        class: ReadClass,
    ) -> Arc<Fetch> {
        if !class.blocks_a_statement() {
            self.prefetch(fetching, snapshot, &[version], 1);
            return fetching[&version].clone();
        }
        let fetch = fetching.entry(version).or_default().clone();
        let mut demanded = fetch.demanded.lock();
        if demanded.is_none_or(|asked| class < asked) {
            *demanded = Some(class);
            self.claim.context.spawn(self.clone().demand(snapshot, version, class, fetch.clone()));
        }
        drop(demanded);
        fetch
    }

    /// Asks for up to `room` of these that aren't on their way already, in their order.
    pub(super) fn prefetch(
        self: &Arc<Self>,
        fetching: &mut Fetching,
        snapshot: Position,
        versions: &[Version],
        room: usize,
    ) {
        let start = |&version: &Version| match fetching.entry(version) {
            Entry::Vacant(slot) => Some((version, slot.insert(Arc::default()).clone())),
            Entry::Occupied(_) => None,
        };
        let wanted: Vec<_> = versions.iter().filter_map(start).take(room).collect();
        if !wanted.is_empty() {
            self.claim.context.spawn(self.clone().stream(snapshot, wanted));
        }
    }

    fn request(&self, snapshot: Position, pages: Vec<Version>, class: ReadClass) -> ReadPages {
        // Another term may fill an uncommitted position with other changes, and older snapshots share what is fetched.
        let unchanged_until = snapshot.min(self.versions().committed());
        ReadPages {
            database: self.claim.database(),
            pages,
            unchanged_until,
            class,
            patience: PREFETCH_PATIENCE,
        }
    }

    async fn demand(
        self: Arc<Self>,
        snapshot: Position,
        version: Version,
        class: ReadClass,
        fetch: Arc<Fetch>,
    ) {
        let (started, request) = (Instant::now(), self.request(snapshot, vec![version], class));
        let mut wanted = Fetching::from_iter([(version, fetch.clone())]);
        let outcome = tokio::select! {
            biased;
            _ = fetch.image.wait() => return,
            reply = server::ask(&self.claim, |patience| ReadPages { patience, ..request.clone() }) => reply,
        };
        self.claim.context.metrics.fetch_seconds.observe(started.elapsed().as_secs_f64());
        if let Err(error) = outcome.and_then(|reply| self.take_in(snapshot, reply, &mut wanted)) {
            self.fail(wanted, error, |_| true);
        }
    }

    async fn stream(self: Arc<Self>, snapshot: Position, wanted: Vec<(Version, Arc<Fetch>)>) {
        let request =
            self.request(snapshot, wanted.iter().map(|(version, _)| *version).collect(), ReadClass::Prefetch);
        let mut wanted = Fetching::from_iter(wanted);
        let outcome = async {
            let server = self.claim.row().page_server.clone().ok_or(PageError::NotHere)?;
            let mut replies = pin!(self.claim.context.page_link(&server).stream(&request));
            drop(request);
            while !wanted.is_empty() {
                let Ok(Some(Ok(reply))) = timeout(PREFETCH_PATIENCE, replies.next()).await else {
                    return Err(PageError::NotHere);
                };
                self.take_in(snapshot, reply?, &mut wanted)?;
            }
            Ok(())
        };
        if let Err(error) = outcome.await {
            self.fail(wanted, error, |fetch| fetch.demanded.lock().is_none());
        }
    }

    /// Moves a reply's pages from `wanted` to the cache and to those who wait.
    fn take_in(
        &self,
        snapshot: Position,
        reply: page::Pages,
        wanted: &mut Fetching,
    ) -> Result<(), PageError> {
        let is_wanted = |(page, at, image): &(PageNo, Position, Bytes)| {
            wanted.contains_key(&(*page, *at)) && image.len() == self.page_size.bytes()
        };
        if reply.database != self.claim.database()
            || reply.pages.is_empty()
            || !reply.pages.iter().all(is_wanted)
        {
            tracing::error!(database = %self.claim.database(), "a page server answered with other pages than those asked for");
            return Err(PageError::Unavailable("the page server answered with the wrong pages".to_owned()));
        }
        self.claim.context.metrics.fetched_pages.inc_by(reply.pages.len() as u64);
        let (mut fetching, mut versions) = (self.fetching.lock(), self.versions());
        for (page, at, image) in reply.pages {
            if let Some(fetch) = wanted.remove(&(page, at)).filter(|fetch| !fetch.image.initialized()) {
                versions.fetched(page, snapshot, at, &image);
                end(&mut fetching, (page, at), &fetch, Ok(image));
            }
        }
        Ok(())
    }

    /// Fails those of the fetches that nobody else will end.
    fn fail(&self, wanted: Fetching, error: PageError, is_ours: impl Fn(&Fetch) -> bool) {
        let (mut fetching, failure) = (self.fetching.lock(), server::refusal(error));
        for (version, fetch) in wanted.into_iter().filter(|(_, it)| !it.image.initialized() && is_ours(it)) {
            end(&mut fetching, version, &fetch, Err(failure.clone()));
        }
    }
}

/// A fetch is listed until it ends, and ends only under the list's lock.
fn end(fetching: &mut Fetching, version: Version, fetch: &Fetch, outcome: Result<Bytes, ComputeError>) {
    fetch.image.set(outcome).expect("a fetch ends once");
    fetching.remove(&version);
    if fetching.is_empty() {
        fetching.shrink_to(16);
    }
}
