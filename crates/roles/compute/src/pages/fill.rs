//! The fill: fetches the siblings of the leaves that a database keeps missing.
//!
//! A page server has just read those leaves' groups, so the rest of them will never be cheaper. Misses pay for the fill, and
//! it takes only room that is free.
//!
//! A cold writer misses in every group within a second, which is more than a page server's memory holds. So while many
//! groups have been read and not yet filled, misses in further groups wait their turn, and each group is read about once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustc_hash::FxHashSet;
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::Leaf;
use tidewell_sqlite_file::Interior;
use tokio::sync::{Mutex, Semaphore};

use super::Pages;
use super::fetching::{Fetch, Fetching, Version};
use super::versions::{Found, Versions};

/// For all databases together, each of about `BYTES_A_CALL`. A page that a wake needs is never behind more.
const CALLS_MAX: usize = 16;
const BYTES_A_CALL: usize = 2 << 20;
const CALLS_A_DATABASE_MAX: usize = 8;
/// For all databases together. As stored, they take about 400 MB.
const GROUPS_AHEAD_MAX: usize = 3072;
/// A miss that reads a group costs about as much as twenty pages of a fill, so a useless fill costs six times its misses.
const PAGES_A_MISS: usize = 128;
const PARENTS_MAX: usize = 1 << 16;
/// While the disk or the fill catches up.
const PAUSE: Duration = Duration::from_millis(5);
const PAUSES_MAX: u32 = 200;

/// What the fills of all databases share.
pub struct Fills {
    calls: Semaphore,
    /// The groups that are being read for misses, or wait to be filled.
    groups_ahead: AtomicUsize,
    /// Held while waiting for fewer of those.
    turn: Mutex<()>,
}

impl Default for Fills {
    fn default() -> Self {
        Self { calls: Semaphore::new(CALLS_MAX), groups_ahead: 0.into(), turn: Mutex::default() }
    }
}

impl Fills {
    /// Counts groups as being read, until the result is dropped.
    pub(super) fn reading(self: &Arc<Self>, groups: usize) -> impl Send + use<> {
        self.groups_ahead.fetch_add(groups, Relaxed);
        scopeguard::guard(self.clone(), move |fills| _ = fills.groups_ahead.fetch_sub(groups, Relaxed))
    }
}

#[derive(Default)]
pub struct Fill {
    /// Interior pages that have just come. One that leads a group came with its leaves.
    fresh: FxHashSet<PageNo>,
    /// The parents whose groups have been read, until their children have come.
    claimed: FxHashSet<PageNo>,
    /// Those of them that no call has yet.
    ready: VecDeque<PageNo>,
    /// How many more pages it may fetch.
    credit: usize,
    tasks: usize,
}

impl Pages {
    pub(super) fn is_filling(&self) -> bool {
        self.keeps_missing() && self.has_room_to_fill(&mut self.versions())
    }

    /// How many of these would have the page server read a group. Pages that share a parent are likely to lead one each.
    pub(super) fn unread_groups(&self, leaves: &[Leaf]) -> usize {
        let (fill, mut seen) = (self.fill.lock(), FxHashSet::default());
        let mut is_read =
            |parent| fill.claimed.contains(&parent) || fill.fresh.contains(&parent) && seen.insert(parent);
        leaves.iter().filter_map(|leaf| leaf.parent).filter(|&parent| !is_read(parent)).count()
    }

    /// Waits until more groups may be read. Others wait behind the result.
    pub(super) async fn turn_to_read_groups(&self) -> impl Send {
        let fills = &self.paging.fills;
        let turn = fills.turn.lock().await;
        for _ in (0..PAUSES_MAX).take_while(|_| fills.groups_ahead.load(Relaxed) > GROUPS_AHEAD_MAX) {
            tokio::time::sleep(PAUSE).await;
        }
        turn
    }

    /// These have come from the page server, which has read their groups.
    pub(super) fn start_fill(self: &Arc<Self>, leaves: &[Leaf]) {
        let (fill, versions) = (&mut *self.fill.lock(), self.versions());
        if fill.fresh.len() > GROUPS_AHEAD_MAX {
            fill.fresh.clear();
        }
        for &Leaf { page, parent } in leaves {
            let Some((parent, image)) = parent.zip(versions.peek(page)) else { continue };
            fill.fresh.remove(&parent);
            if Interior::is_one(page.0, image) {
                fill.fresh.insert(page);
                continue;
            }
            fill.credit = (fill.credit + PAGES_A_MISS).min(PARENTS_MAX);
            let children = interior(&versions, parent).map_or(usize::MAX, |it| it.child_count());
            if children <= fill.credit && fill.claimed.len() < PARENTS_MAX && fill.claimed.insert(parent) {
                fill.credit -= children;
                fill.ready.push_back(parent);
                self.paging.fills.groups_ahead.fetch_add(1, Relaxed);
            }
        }
        while fill.tasks < CALLS_A_DATABASE_MAX.min(fill.ready.len()) {
            fill.tasks += 1;
            // Those threads give way to commits.
            self.claim.context.wakes.executor().spawn(self.clone().run_fill());
        }
    }

    fn has_room_to_fill(&self, versions: &mut Versions) -> bool {
        versions.resident().has_room_to_fill(self.paging.cache.share_bytes(), self.paging.disk.is_trusted())
    }

    async fn run_fill(self: Arc<Self>) {
        let budget = self.paging.cache.budget();
        loop {
            let _turn = self.paging.fills.calls.acquire().await;
            for _ in (0..PAUSES_MAX).take_while(|_| budget.unwritten_share() > 0.5) {
                tokio::time::sleep(PAUSE).await;
            }
            let (parents, call) = {
                let (mut fetching, fill) = (self.fetching.lock(), &mut *self.fill.lock());
                let mut versions = self.versions();
                let (tip, (parents, missing)) =
                    (versions.tip(), self.next_to_fill(&mut fetching, fill, &mut versions));
                drop(versions);
                if parents.is_empty() {
                    fill.tasks -= 1;
                    return;
                }
                let wanted = Self::list(&mut fetching, &missing, ReadClass::Background, usize::MAX);
                (parents, self.clone().fetch_expected(tip, wanted, ReadClass::Background, true))
            };
            call.await;
            let fill = &mut *self.fill.lock();
            parents.iter().for_each(|parent| _ = fill.claimed.remove(parent));
            self.paging.fills.groups_ahead.fetch_sub(parents.len(), Relaxed);
        }
    }

    /// Takes one call's worth of parents, and lists their missing children, as of the tip.
    fn next_to_fill(
        &self,
        fetching: &mut Fetching,
        fill: &mut Fill,
        versions: &mut Versions,
    ) -> (Vec<PageNo>, Vec<Version>) {
        let (tip, mut parents, mut missing) = (versions.tip(), Vec::new(), Vec::new());
        if self.claim.has_ended()
            || !self.has_room_to_fill(versions)
            || self.paging.cache.budget().unwritten_share() >= 1.0
        {
            self.paging.fills.groups_ahead.fetch_sub(fill.ready.len(), Relaxed);
            fill.ready.drain(..).for_each(|parent| _ = fill.claimed.remove(&parent));
        }
        let bytes_max = BYTES_A_CALL.min(self.paging.cache.budget().bytes_max() / 256);
        while missing.len() * self.page_size.bytes() < bytes_max
            && let Some(parent) = fill.ready.pop_front()
        {
            parents.push(parent);
            let children = Vec::from_iter(interior(versions, parent).iter().flat_map(Interior::children));
            for page in children.into_iter().filter(|child| (1..=tip.page_count).contains(child)).map(PageNo)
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
        (parents, missing)
    }
}

fn interior(versions: &Versions, page: PageNo) -> Option<Interior> {
    Interior::new(page.0, versions.peek(page)?)
}
