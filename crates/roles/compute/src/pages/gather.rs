//! Brings a writer's leaves into memory before it needs them, from the disk cache or the page server.
//!
//! A database that *keeps missing* gets a shelf in the disk cache, and a [fill](super::fill).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewell_core::ReadClass;
use tidewell_engine::Leaf;

use super::Pages;
use super::fetching::{Fetch, Version};
use super::versions::Snapshot;

/// A database keeps missing once it has missed this many pages in a window, or a sixteenth of the cache if that is less.
const MISSES_MIN: usize = 512;
const WINDOW: Duration = Duration::from_secs(10);
/// A few misses don't wait behind other databases' cold starts.
const GROUPS_WITHOUT_A_TURN: usize = 16;
/// No more is asked for while a database has this much on its way.
const GATHERING_BYTES_MAX: usize = 64 << 20;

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
        found.into_iter().for_each(|(version, image)| take(version, image));
        left
    }

    /// Returns once the leaves are in memory, as of the tip. False if some couldn't be fetched.
    pub(super) async fn gather(self: Arc<Self>, mut leaves: Vec<Leaf>) -> bool {
        leaves.sort_unstable_by_key(|leaf| leaf.page);
        leaves.dedup_by_key(|leaf| leaf.page);
        let (mut tip, mut missing) = self.missing(&mut leaves);
        if missing.is_empty() {
            return true;
        }
        self.count_misses(missing.len());
        missing = self.recall(tip, missing, |_, _| {}).await;
        if missing.is_empty() {
            return true;
        }
        leaves.retain(|leaf| missing.binary_search_by_key(&leaf.page, |version| version.0).is_ok());
        let (is_filling, mut turn) = (self.is_filling(), None);
        if is_filling && self.unread_groups(&leaves) > (leaves.len() / 4).max(GROUPS_WITHOUT_A_TURN) {
            turn = Some(self.turn_to_read_groups().await);
            (tip, missing) = self.missing(&mut leaves);
        }
        let reading = is_filling.then(|| self.paging.fills.reading(self.unread_groups(&leaves)));
        drop(turn);
        // The fill may have put some on the shelf meanwhile.
        missing = self.recall(tip, missing, |_, _| {}).await;
        let fetches = {
            let mut fetching = self.fetching.lock();
            let room = (GATHERING_BYTES_MAX / self.page_size.bytes()).saturating_sub(fetching.len());
            let wanted = Self::list(&mut fetching, &missing, ReadClass::Prefetch, room);
            let (call, pages) =
                (self.clone().fetch_expected(tip, wanted, ReadClass::Prefetch, is_filling), self.clone());
            self.claim.context.spawn(async move {
                call.await;
                if is_filling {
                    pages.start_fill(&leaves);
                }
                drop(reading);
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

    /// Keeps only the leaves that memory lacks, and gives their versions at the tip.
    fn missing(&self, leaves: &mut Vec<Leaf>) -> (Snapshot, Vec<Version>) {
        let (mut versions, mut missing) = (self.versions(), Vec::new());
        leaves.retain(|leaf| versions.want(leaf.page).map(|at| missing.push((leaf.page, at))).is_some());
        (versions.tip(), missing)
    }

    /// Nothing waits for these pages, and the cache takes them however many commits go by meanwhile.
    pub(super) fn fetch_expected(
        self: Arc<Self>,
        tip: Snapshot,
        wanted: Vec<(Version, Arc<Fetch>)>,
        class: ReadClass,
        wants_groups: bool,
    ) -> impl Future<Output = ()> + use<> {
        let pages = Vec::from_iter(wanted.iter().map(|((page, _), _)| *page));
        self.versions().resident().expect(&pages);
        async move {
            if !wanted.is_empty() {
                self.clone().ask_server(tip, wanted, class, wants_groups.then(Bytes::new)).await;
                self.versions().resident().stop_expecting(&pages);
            }
        }
    }
}
