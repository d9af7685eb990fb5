//! Brings a writer's leaves into memory before it needs them, from the disk cache or the page server.
//!
//! A database that *keeps missing* gets a shelf in the disk cache, and a [fill](super::fill).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::Leaf;
use tokio::sync::SemaphorePermit;
use tokio::time::sleep;

use super::Pages;
use super::fetching::Version;
use super::versions::Snapshot;

/// A database keeps missing once it has missed this many pages in a window, or a sixteenth of the cache if that is less.
const MISSES_MIN: usize = 512;
const WINDOW: Duration = Duration::from_secs(10);
/// No more is asked for while a database has this much on its way.
const GATHERING_BYTES_MAX: usize = 64 << 20;
/// Of one database's requests that have many leaves on its shelf.
pub const RECALLS_AT_ONCE: usize = 2;
const MANY_LEAVES: usize = 32;
/// Such a request waits while this many writers are in line, but not for a long transaction.
const WAITERS_MAX: u32 = 2;
const PAUSE: Duration = Duration::from_millis(2);
const PAUSES_MAX: u32 = 50;

#[derive(Default)]
pub struct Misses {
    /// When the present window began, and the misses since.
    window: Option<(Instant, usize)>,
    until: Option<Instant>,
}

impl Pages {
    pub fn keeps_missing(&self) -> bool {
        self.misses.lock().until.is_some_and(|until| Instant::now() < until)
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
        let unshelved = self.versions().resident().unshelved(&missing);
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
        let leaves = Vec::from_iter(leaves.iter().filter(|leaf| lists(missing, leaf.page)).copied());
        let fetches = {
            let mut fetching = self.fetching.lock();
            let room = (GATHERING_BYTES_MAX / self.page_size.bytes()).saturating_sub(fetching.len());
            let (wanted, pages) =
                (Self::list(&mut fetching, missing, ReadClass::Prefetch, room), self.clone());
            // The cache takes these pages however many commits go by meanwhile.
            let expected = Vec::from_iter(wanted.iter().map(|((page, _), _)| *page));
            self.versions().resident().expect(&expected);
            self.claim.context.spawn(async move {
                if !wanted.is_empty() {
                    pages.clone().ask_server(tip, wanted, ReadClass::Prefetch, None).await;
                    pages.versions().resident().stop_expecting(&expected);
                    pages.start_fill(&leaves);
                }
            });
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
}

/// The versions are in order of page.
fn lists(versions: &[Version], page: PageNo) -> bool {
    versions.binary_search_by_key(&page, |version| version.0).is_ok()
}
