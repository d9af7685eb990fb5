//! The fill: fetches the siblings of the leaves that a database keeps missing.
//!
//! A page server has just read those leaves' groups, so the rest of them will never be cheaper. Misses pay for the fill, and
//! it takes only room that is free.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tidewell_core::{PageNo, ReadClass};
use tidewell_sqlite_file::Interior;

use super::Pages;
use super::fetching::{Fetch, Fetching, Version};
use super::versions::{Found, Versions};

/// For all databases together, each of about `BYTES_A_CALL`. A page that a wake needs is never behind more.
pub const CALLS_MAX: usize = 12;
const BYTES_A_CALL: usize = 2 << 20;
const CALLS_A_DATABASE_MAX: usize = 6;
/// A page of a fill costs about a tenth of what a miss does, so a fill that proves useless costs six times its misses.
const PAGES_A_MISS: usize = 64;
const PARENTS_MAX: usize = 1 << 16;
/// While the disk catches up.
const PAUSE: Duration = Duration::from_millis(5);
const PAUSES_MAX: u32 = 200;

#[derive(Default)]
pub struct Fill {
    /// The parents whose groups have been asked for whole, until their children have come.
    claimed: FxHashSet<PageNo>,
    /// Those whose groups have been read.
    ready: VecDeque<PageNo>,
    /// How many more pages it may fetch.
    credit: usize,
    tasks: usize,
}

impl Pages {
    /// Pays for some misses, and gives those of their parents that are now to be filled, in order. They are due to
    /// [`Pages::start_fill`].
    pub(super) fn claim_fill(&self, parents: impl Iterator<Item = PageNo>) -> Vec<PageNo> {
        if !self.keeps_missing() || !self.has_room_to_fill(&mut self.versions()) {
            return Vec::new();
        }
        let (fill, versions, mut claimed) = (&mut *self.fill.lock(), self.versions(), Vec::new());
        for parent in parents {
            fill.credit = (fill.credit + PAGES_A_MISS).min(PARENTS_MAX);
            let children = interior(&versions, parent).map_or(usize::MAX, |it| it.child_count());
            if children <= fill.credit && fill.claimed.len() < PARENTS_MAX && fill.claimed.insert(parent) {
                fill.credit -= children;
                claimed.push(parent);
            }
        }
        claimed.sort_unstable();
        claimed
    }

    pub(super) fn start_fill(self: &Arc<Self>, parents: Vec<PageNo>) {
        let fill = &mut *self.fill.lock();
        fill.ready.extend(parents);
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
            let _turn = self.paging.fill_turns.acquire().await;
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
