//! Brings a writer's leaves into memory before it needs them, from the disk cache or the page server.
//!
//! A database that *keeps missing* gets a shelf in the disk cache, and a [fill](super::fill).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join, ready};
use futures::stream::FuturesUnordered;
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_engine::Leaf;
use tidewell_layer_reader::TakenRoom;
use tokio::sync::SemaphorePermit;
use tokio::time::sleep;

use super::Pages;
use super::fetching::{Fetching, Version};
use super::versions::Snapshot;

/// A database keeps missing once it has missed this many pages in a window, or a sixteenth of the cache if that is less.
const MISSES_MIN: usize = 512;
const WINDOW: Duration = Duration::from_secs(10);
/// No more is asked for while a database has this much on its way.
const GATHERING_BYTES_MAX: usize = 64 << 20;
/// Of one database's requests that have many leaves on its shelf.
pub const RECALLS_AT_ONCE: usize = 2;
pub(super) const MANY_LEAVES: usize = 32;
/// Such a request waits while this many writers are in line, but not for a long transaction.
const WAITERS_MAX: u32 = 2;
const PAUSE: Duration = Duration::from_millis(2);
const PAUSES_MAX: u32 = 50;

#[derive(Default)]
pub struct Misses {
    /// When the present window began, and the misses since.
    window: Option<(Instant, usize)>,
    until: Option<Instant>,
    /// When the last wait for the page server ended.
    waited_until: Option<Instant>,
}

impl Misses {
    /// Windows stand still while a statement awaits the page server. Slow misses could otherwise never be many enough.
    pub(super) fn note_wait(&mut self, began: Instant) {
        let now = Instant::now();
        let waited = now - self.waited_until.replace(now).map_or(began, |until| until.max(began));
        let window = self.window.as_mut().map(|(began, _)| began);
        window.into_iter().chain(&mut self.until).for_each(|moment| *moment += waited);
    }
}

impl Pages {
    pub fn keeps_missing(&self) -> bool {
        self.misses.lock().until.is_some_and(|until| Instant::now() < until)
    }

    /// Misses that were counted long ago are still being served.
    pub(super) fn go_on_missing(&self) {
        let until = &mut self.misses.lock().until;
        *until = (*until).max(Some(Instant::now() + WINDOW / 2));
    }

    /// Counts pages that a statement needed and memory lacked. Those of a scan don't count, since it won't come back.
    pub(super) fn count_misses(&self, count: usize) {
        let (now, cache) = (Instant::now(), &self.paging.cache);
        let misses_min = MISSES_MIN.min(cache.budget().bytes_max() / 16 / self.page_size.bytes());
        {
            let misses = &mut *self.misses.lock();
            let (began, earlier) =
                misses.window.filter(|(began, _)| now < *began + WINDOW).unwrap_or((now, 0));
            misses.window = (earlier + count < misses_min).then_some((began, earlier + count));
            if misses.window.is_some() {
                return;
            }
            misses.until = Some(now + WINDOW);
        }
        if self.versions().resident().needs_shelf()
            && let Some(shelf) = self.paging.disk.new_shelf(self.page_size)
        {
            self.versions().resident().set_shelf(shelf);
            cache.note_shelf(self.claim.key);
        }
    }

    /// Gives the versions at `snapshot` that weren't on the shelf. It has the others put in memory, if that takes them.
    pub(super) async fn recall(
        &self,
        snapshot: Snapshot,
        wanted: Vec<Version>,
        mut take: impl FnMut(Version, Bytes),
    ) -> Vec<Version> {
        let Some((shelf, recipes)) = self.versions().recall(&wanted) else { return wanted };
        let made = self.paging.disk.read(&shelf, self.page_size.bytes(), recipes).await;
        let (mut made, mut found, mut left) = (made.into_iter().peekable(), Vec::new(), Vec::new());
        // A page that comes back this soon is worth its place in memory.
        let distance_max = self.paging.cache.share_bytes() / self.page_size.bytes();
        let mut versions = self.versions();
        for version @ (page, at) in wanted {
            match made.next_if(|(recipe, _)| recipe.page == page) {
                Some((recipe, Some(image))) => {
                    versions.recalled(
                        version,
                        snapshot.position,
                        &image,
                        recipe.distance as usize > distance_max,
                    );
                    found.push(((page, at), image));
                }
                _ => left.push(version),
            }
        }
        drop(versions);
        self.recalled.fetch_add(found.len() as u64, Relaxed);
        found.into_iter().for_each(|(version, image)| take(version, image));
        left
    }

    /// Returns once the leaves are in memory, as of the tip. False if some couldn't be fetched.
    pub(super) async fn gather(self: Arc<Self>, mut leaves: Vec<Leaf>) -> bool {
        leaves.sort_unstable_by_key(|leaf| leaf.page);
        leaves.dedup_by_key(|leaf| leaf.page);
        let (mut tip, mut missing) = self.missing(&leaves);
        if missing.is_empty() {
            return true;
        }
        self.count_misses(missing.len());
        // The server goes first. While a busy one answers, the clock would drop what had come from the shelf, and the
        // lock's holder would read that again a page at a time.
        let mut unshelved = self.versions().resident().unshelved(&missing);
        if !unshelved.is_empty() && self.open_groups(&unshelved, &leaves).await {
            (tip, missing) = self.missing(&leaves);
            unshelved = self.versions().resident().unshelved(&missing);
        }
        if !unshelved.is_empty() {
            if !self.fetch_leaves(tip, &unshelved, &leaves).await {
                return false;
            }
            (tip, missing) = self.missing(&leaves);
        }
        let turn = if missing.len() < MANY_LEAVES { None } else { self.turn_to_recall().await };
        if turn.is_some() {
            (tip, missing) = self.missing(&leaves);
        }
        let mut left = self.recall(tip, missing, |_, _| {}).await;
        drop(turn);
        // The cache has no room for those that have come already.
        left.retain(|&(page, _)| !lists(&unshelved, page));
        left.is_empty() || self.fetch_leaves(tip, &left, &leaves).await
    }

    /// A database that is behind would otherwise recall the leaves of all its requests at once. The clock would drop them
    /// before their turn, and reading them twice would keep it behind.
    async fn turn_to_recall(&self) -> Option<SemaphorePermit<'_>> {
        self.versions().resident().shelf()?;
        let turn = self.recall_turns.acquire().await.ok();
        // Once more have committed than there are turns, the line would only be growing by other requests.
        let last = self.versions().tip().position.0 + RECALLS_AT_ONCE as u64;
        let is_early = |_: &u32| {
            let versions = self.versions();
            versions.waiters() >= WAITERS_MAX && versions.tip().position.0 <= last
        };
        for _ in (0..PAUSES_MAX).take_while(is_early) {
            sleep(PAUSE).await;
        }
        turn
    }

    /// The versions at the tip of the leaves that memory lacks.
    fn missing(&self, leaves: &[Leaf]) -> (Snapshot, Vec<Version>) {
        let mut versions = self.versions();
        let missing =
            Vec::from_iter(leaves.iter().filter_map(|leaf| Some((leaf.page, versions.want(leaf.page)?))));
        (versions.tip(), missing)
    }

    /// Fetches some of the leaves from the page server, and has their siblings follow.
    async fn fetch_leaves(self: &Arc<Self>, tip: Snapshot, missing: &[Version], leaves: &[Leaf]) -> bool {
        let fetches = {
            let leaves = leaves.iter().filter(|leaf| lists(missing, leaf.page));
            let wanted = leaves.zip(missing).map(|(&leaf, &(_, at))| (leaf, at));
            let mut fetching = self.fetching.lock();
            self.ask_for_leaves(&mut fetching, tip, wanted.collect(), None);
            Vec::from_iter(missing.iter().map(|version| fetching.get(version).cloned()))
        };
        // The last to be asked for comes last, as a rule, so this task is woken about once.
        for fetch in fetches.into_iter().rev() {
            let Some(fetch) = fetch else { return false };
            if fetch.image.wait().await.is_err() {
                return false;
            }
        }
        true
    }

    /// Makes one call for those that aren't on their way, and hands each to the fill as it comes. With room for
    /// that, it opens their groups.
    pub(super) fn ask_for_leaves(
        self: &Arc<Self>,
        fetching: &mut Fetching,
        tip: Snapshot,
        leaves: Vec<(Leaf, Position)>,
        opening: Option<TakenRoom>,
    ) {
        let (mut wanted, arrivals) = (Vec::new(), FuturesUnordered::new());
        for (leaf, at) in leaves {
            let has_room = fetching.len() < GATHERING_BYTES_MAX / self.page_size.bytes();
            let Some(listed) =
                has_room.then(|| Self::list_one(fetching, (leaf.page, at), ReadClass::Prefetch)).flatten()
            else {
                continue;
            };
            let fetch = listed.1.clone();
            arrivals.push(async move { fetch.image.wait().await.is_ok().then_some(leaf) });
            wanted.push(listed);
        }
        if wanted.is_empty() {
            return;
        }
        // The cache takes these pages however many commits go by meanwhile.
        let (expected, pages) = (Vec::from_iter(wanted.iter().map(|((page, _), _)| *page)), self.clone());
        self.versions().resident().expect(&expected);
        self.claim.context.spawn(async move {
            let ask = async {
                let route = opening.as_ref().map(|_| Bytes::new());
                pages.clone().ask_server(tip, wanted, ReadClass::Prefetch, route).await;
                drop(opening);
                pages.versions().resident().stop_expecting(&expected);
            };
            let fill = |arrived: Vec<_>| {
                pages.start_fill(arrived.into_iter().flatten().collect());
                ready(())
            };
            join(ask, arrivals.ready_chunks(expected.len()).for_each(fill)).await;
        });
    }
}

/// The versions are in order of page.
pub(super) fn lists(versions: &[Version], page: PageNo) -> bool {
    versions.binary_search_by_key(&page, |version| version.0).is_ok()
}
