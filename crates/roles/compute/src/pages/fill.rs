//! The fill: fetches the siblings of the leaves that a database keeps missing.
//!
//! A page server reads a whole group far more cheaply than its leaves one by one. Misses pay for the fill, and it takes only
//! room that is free. A writer asks for its own leaves, even those that a fill is about to bring, but its page server
//! [opens](super::opening) further groups only as fast as the fill and the tier take them.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::select;
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::Leaf;
use tidewell_sqlite_file::Interior;
use tidewell_wire::page::ReadPages;
use tokio::time::{sleep, timeout};

use super::Pages;
use super::fetch::PREFETCH_PATIENCE;
use super::fetching::Version;
use super::opening::Line;
use super::server::until_moved;
use super::versions::{Snapshot, Versions};

/// For all databases together.
const CALLS: RangeInclusive<usize> = 2..=32;
/// A smaller cache has smaller calls, and then fewer. Each may bring one parent's children more.
const BYTES_A_CALL: RangeInclusive<usize> = 512 << 10..=2 << 20;
/// They bring one part in this many of the cache, which is half of the room for pages that wait to be written.
const CALLS_PARTS: usize = 16;
const CALLS_A_DATABASE_MAX: usize = 8;
/// Commits wait while their children are looked up.
const PARENTS_A_CALL_MAX: usize = 32;
/// A miss that reads a group costs about as much as twenty pages of a fill, so a useless fill costs six times its misses.
const PAGES_A_MISS: usize = 128;
const CREDIT_MAX: usize = 1 << 22;
const PARENTS_MAX: usize = 1 << 16;
/// Of the room for pages that wait to be written. The rest is for the calls under way, and for the clock.
const UNWRITTEN_SHARE_MAX: f64 = 0.25;
/// While the disk catches up.
const PAUSE: Duration = Duration::from_millis(5);
const PAUSES_MAX: u32 = 200;

#[derive(Default)]
pub struct Fill {
    /// The parents of missed leaves. The latest goes first, since its group is still in the page server's memory.
    ready: IndexSet<PageNo, FxBuildHasher>,
    /// Those whose children are on their way.
    asked: FxHashSet<PageNo>,
    /// How many more pages it may fetch.
    credit: usize,
    tasks: usize,
    pub(super) line: Line,
}

impl Fill {
    pub(super) fn has_in_hand(&self, parent: PageNo) -> bool {
        self.ready.contains(&parent) || self.asked.contains(&parent)
    }
}

impl Pages {
    /// These have come from the page server.
    pub(super) fn start_fill(self: &Arc<Self>, arrived: Vec<Leaf>) {
        if !self.keeps_missing() {
            return;
        }
        let mut fetching = self.fetching.lock();
        let (mut fill, mut versions) = (self.fill.lock(), self.versions());
        if !self.has_room_to_fill(&mut versions) {
            return;
        }
        let (mut beneath, mut has_line_moved) = (Vec::new(), false);
        for Leaf { page, parent } in arrived {
            // Only a child shows whether its siblings are leaves, and not the tops of as many groups.
            if let Some(above) = interior(&versions, page) {
                let child =
                    above.children().map(PageNo).find_map(|child| Some((child, versions.lacks(child)?)));
                beneath.extend(child.map(|(child, at)| (Leaf { page: child, parent: Some(page) }, at)));
                continue;
            }
            let Some(parent) = parent.filter(|_| versions.peek(page).is_some()) else { continue };
            fill.credit = (fill.credit + PAGES_A_MISS).min(CREDIT_MAX);
            if !fill.asked.contains(&parent) && fill.ready.len() < PARENTS_MAX {
                fill.ready.swap_remove(&parent);
                fill.ready.insert(parent);
                has_line_moved |= fill.line.let_go(parent);
            }
        }
        while fill.tasks < CALLS_A_DATABASE_MAX.min(fill.ready.len()) {
            fill.tasks += 1;
            // Those threads give way to commits.
            self.claim.context.wakes.executor().spawn(self.clone().run_fill());
        }
        let tip = versions.tip();
        drop((versions, fill));
        self.ask_for_leaves(&mut fetching, tip, beneath, None);
        if has_line_moved {
            self.line_has_moved.notify_waiters();
        }
    }

    pub(super) fn has_room_to_fill(&self, versions: &mut Versions) -> bool {
        versions.resident().has_room_to_fill(self.paging.cache.share_bytes(), self.paging.disk.is_trusted())
    }

    async fn run_fill(self: Arc<Self>) {
        let budget = self.paging.cache.budget();
        loop {
            let _turn = self.paging.fill_calls.acquire().await;
            for _ in (0..PAUSES_MAX).take_while(|_| budget.unwritten_share() >= UNWRITTEN_SHARE_MAX) {
                sleep(PAUSE).await;
            }
            let (tip, parents, missing, pages) = {
                let (fill, mut versions) = (&mut *self.fill.lock(), self.versions());
                let (parents, missing) = self.next_to_fill(fill, &mut versions);
                if parents.is_empty() {
                    fill.tasks -= 1;
                    return;
                }
                // The cache takes these pages however many commits go by meanwhile.
                let pages = Vec::from_iter(missing.iter().map(|version| version.0));
                versions.resident().expect(&pages);
                (versions.tip(), parents, missing, pages)
            };
            if !missing.is_empty() {
                // A silent server mustn't keep the turn, which other databases' fills wait for.
                select(pin!(until_moved(&self.claim)), pin!(self.fetch_to_fill(tip, missing))).await;
                self.versions().resident().stop_expecting(&pages);
            }
            let fill = &mut *self.fill.lock();
            parents.iter().for_each(|parent| _ = fill.asked.remove(parent));
        }
    }

    /// Takes one call's worth of parents, and lists their missing children, as of the tip.
    fn next_to_fill(&self, fill: &mut Fill, versions: &mut Versions) -> (Vec<PageNo>, Vec<Version>) {
        let (mut parents, mut missing) = (Vec::new(), Vec::new());
        let is_behind = self.paging.cache.budget().unwritten_share() >= 1.0;
        if self.claim.has_ended() || is_behind || !self.has_room_to_fill(versions) {
            fill.ready = IndexSet::default();
        }
        let cache_bytes = self.paging.cache.budget().bytes_max();
        let bytes_max = (cache_bytes / CALLS_PARTS / calls_max(cache_bytes)).min(*BYTES_A_CALL.end());
        while missing.len() * self.page_size.bytes() < bytes_max
            && parents.len() < PARENTS_A_CALL_MAX
            && missing.len() < fill.credit
            && let Some(parent) = fill.ready.pop()
        {
            fill.asked.insert(parent);
            parents.push(parent);
            for page in interior(versions, parent).iter().flat_map(Interior::children).map(PageNo) {
                missing.extend(versions.lacks(page).map(|at| (page, at)));
            }
        }
        fill.credit = fill.credit.saturating_sub(missing.len());
        (parents, missing)
    }

    /// Makes one call, which is never repeated: what it doesn't bring is missed, and so filled, later.
    async fn fetch_to_fill(self: &Arc<Self>, tip: Snapshot, pages: Vec<Version>) -> Option<()> {
        let (claim, mut wanted) = (&self.claim, FxHashSet::from_iter(pages.iter().copied()));
        let request = ReadPages {
            database: claim.database(),
            history: claim.history,
            pages,
            unchanged_until: self.unchanged_until(tip),
            class: ReadClass::Background,
            patience: PREFETCH_PATIENCE,
            route: Some(Bytes::new()),
        };
        let mut replies = pin!(claim.context.fill_link(&claim.page_server()?)?.stream(&request));
        while !wanted.is_empty() {
            let reply = timeout(request.patience, replies.next()).await.ok()??.ok()?.ok()?;
            self.check_reply(&reply, |version| wanted.remove(&version)).ok()?;
            self.filled.fetch_add(reply.pages.len() as u64, Relaxed);
            let is_in_doubt = {
                let mut versions = self.versions();
                versions.trust.hear(reply.doubt);
                for (page, at, image) in reply.pages {
                    versions.filled((page, at), tip.position, &image);
                }
                versions.trust.is_in_doubt()
            };
            if is_in_doubt {
                self.ask_ahead_of_commits();
            }
        }
        Some(())
    }
}

pub fn calls_max(cache_bytes: usize) -> usize {
    (cache_bytes / CALLS_PARTS / BYTES_A_CALL.start()).clamp(*CALLS.start(), *CALLS.end())
}

pub(super) fn interior(versions: &Versions, page: PageNo) -> Option<Interior> {
    Interior::new(page.0, versions.peek(page)?)
}
