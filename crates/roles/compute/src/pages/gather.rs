//! Brings pages into memory ahead of a writer: its own leaves, from the disk cache or the page server, and their siblings.
//!
//! A database that *keeps missing* gets a shelf in the disk cache, and a *fill*. A page server reads a leaf's whole group,
//! so the rest of that is cheapest just afterwards. Misses pay for the fill, and it takes only room that is free.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::Leaf;
use tidewell_sqlite_file::Interior;

use super::Pages;
use super::fetching::{Fetch, Version};
use super::versions::{Found, Snapshot};

/// A database keeps missing once it has missed this many pages in a window, or a sixteenth of the cache if that is less.
const MISSES_MIN: usize = 512;
const WINDOW: Duration = Duration::from_secs(10);
/// A page of a fill costs about a tenth of what a miss does, so a fill that proves useless costs three times the misses.
const FILLED_A_MISS: usize = 32;
/// For all databases together. A page that a wake needs is never behind more.
pub const FILLING_BYTES_MAX: usize = 64 << 20;
const FILL_BYTES_A_CALL: usize = 2 << 20;
/// No more is asked for while a database has this much on its way.
const GATHERING_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Misses {
    /// When the present window began, and the misses since.
    window: Option<(Instant, usize)>,
    until: Option<Instant>,
    /// How many pages a fill may fetch.
    credit: usize,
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
        mut take: impl FnMut(Version, bytes::Bytes),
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
        let (tip, missing) = {
            let mut versions = self.versions();
            let tip = versions.tip();
            let missing = leaves.iter().filter_map(|leaf| Some((leaf.page, versions.want(leaf.page)?)));
            (tip, Vec::from_iter(missing))
        };
        if missing.is_empty() {
            return true;
        }
        self.count_misses(missing.len());
        let missing = self.recall(tip, missing, |_, _| {}).await;
        if missing.is_empty() {
            return true;
        }
        let fetches = {
            let mut fetching = self.fetching.lock();
            let room = (GATHERING_BYTES_MAX / self.page_size.bytes()).saturating_sub(fetching.len());
            let wanted = Self::list(&mut fetching, &missing, ReadClass::Prefetch, room);
            self.claim.context.spawn(self.clone().fetch_expected(tip, wanted, ReadClass::Prefetch));
            Vec::from_iter(missing.iter().map(|version| fetching.get(version).cloned()))
        };
        // The last to be asked for comes last, as a rule, so this task is woken about once.
        for fetch in fetches.into_iter().rev() {
            let Some(fetch) = fetch else { return false };
            if fetch.image.wait().await.is_err() {
                return false;
            }
        }
        if self.keeps_missing() {
            leaves.retain(|leaf| missing.binary_search_by_key(&leaf.page, |version| version.0).is_ok());
            self.fill(&leaves);
        }
        true
    }

    /// Nothing waits for these pages, and the cache takes them however many commits go by meanwhile.
    fn fetch_expected(
        self: Arc<Self>,
        tip: Snapshot,
        wanted: Vec<(Version, Arc<Fetch>)>,
        class: ReadClass,
    ) -> impl Future<Output = ()> + use<> {
        let pages = Vec::from_iter(wanted.iter().map(|((page, _), _)| *page));
        self.versions().resident().expect(&pages);
        async move {
            if !wanted.is_empty() {
                self.clone().ask_server(tip, wanted, class, None).await;
                self.versions().resident().stop_expecting(&pages);
            }
        }
    }

    /// Starts to fetch the siblings of some leaves that have just come from the page server.
    fn fill(self: &Arc<Self>, leaves: &[Leaf]) {
        let (paging, page_bytes) = (&self.paging, self.page_size.bytes());
        let mut credit = std::mem::take(&mut self.misses.lock().credit) + leaves.len() * FILLED_A_MISS;
        let mut parents = Vec::from_iter(leaves.iter().filter_map(|leaf| leaf.parent));
        parents.sort_unstable();
        parents.dedup();
        while credit * page_bytes >= FILL_BYTES_A_CALL.min(paging.cache.budget().bytes_max() / 4)
            && let Ok(room) = paging.room_for_fills.clone().try_acquire_many_owned(FILL_BYTES_A_CALL as u32)
        {
            let (mut fetching, mut versions) = (self.fetching.lock(), self.versions());
            let (tip, mut missing) = (versions.tip(), Vec::new());
            let has_room =
                versions.resident().has_room_to_fill(paging.cache.share_bytes(), paging.disk.is_trusted());
            while has_room
                && missing.len() < credit.min(FILL_BYTES_A_CALL / page_bytes).div_ceil(2)
                && let Some(parent) = parents.pop()
            {
                let Some(parent) = versions.peek(parent).and_then(|image| Interior::new(parent.0, image))
                else {
                    continue;
                };
                // A page that isn't a leaf would be reached through its own parent.
                for page in parent.children().filter(|child| (1..=tip.page_count).contains(child)).map(PageNo)
                {
                    if versions.peek(page).is_none()
                        && !versions.resident().is_shelved(page)
                        && let Found::At(at) = versions.find(page, tip.position)
                        && !fetching.contains_key(&(page, at))
                    {
                        fetching.insert((page, at), Arc::new(Fetch { is_fill: true, ..Fetch::default() }));
                        missing.push((page, at));
                    }
                }
            }
            drop(versions);
            if missing.is_empty() {
                break;
            }
            credit = credit.saturating_sub(missing.len());
            let wanted = Self::list(&mut fetching, &missing, ReadClass::Speculative, usize::MAX);
            let call = self.clone().fetch_expected(tip, wanted, ReadClass::Speculative);
            self.claim.context.wakes.executor().spawn(async move {
                call.await;
                drop(room);
            });
        }
        self.misses.lock().credit = credit.min(FILLING_BYTES_MAX / page_bytes);
    }
}
