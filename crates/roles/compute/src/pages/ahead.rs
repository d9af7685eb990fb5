//! The pages that one snapshot has asked for ahead of need, which it can read whatever the cache has done with them.
//!
//! A cache under pressure drops such pages before their turn comes, and never takes those of a snapshot that is too
//! old. Read-ahead wouldn't ask again, so the statement would go on at one page for each round trip.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_core::PageNo;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::fetching::Fetch;

/// Twice what a scan reads ahead.
const BYTES_MAX: usize = 4 << 20;
/// For all snapshots together. It is outside the cache's budget, but as a rule these are the cache's own images.
pub const ALL_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct Ahead {
    pages: FxHashMap<PageNo, Arc<Fetch>>,
    oldest_first: VecDeque<PageNo>,
    room: Option<OwnedSemaphorePermit>,
}

impl Ahead {
    /// Takes room from `all`, which counts bytes, or else from its own oldest page.
    pub fn keep(&mut self, page: PageNo, fetch: Arc<Fetch>, page_bytes: usize, all: &Arc<Semaphore>) {
        if self.pages.insert(page, fetch).is_some() {
            return;
        }
        self.oldest_first.push_back(page);
        let may_grow = self.pages.len() * page_bytes <= BYTES_MAX;
        let more = may_grow.then(|| all.clone().try_acquire_many_owned(page_bytes as u32).ok()).flatten();
        match (more, &mut self.room) {
            (Some(more), Some(room)) => room.merge(more),
            (Some(more), None) => self.room = Some(more),
            (None, _) => drop(self.oldest_first.pop_front().and_then(|oldest| self.pages.remove(&oldest))),
        }
    }

    /// The page, if it has arrived.
    pub fn get(&self, page: PageNo) -> Option<Bytes> {
        self.pages.get(&page)?.image.get()?.clone().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_latest_pages_within_its_own_limit_and_everyones() {
        const PAGE_BYTES: usize = 1 << 20;
        let (all, fetch) =
            (Arc::new(Semaphore::new(6 * PAGE_BYTES)), [(); 6].map(|()| Arc::<Fetch>::default()));
        let ask = || {
            let mut ahead = Ahead::default();
            for index in [0, 1, 1, 2, 3, 4, 5] {
                ahead.keep(PageNo(index), fetch[index as usize].clone(), PAGE_BYTES, &all);
            }
            ahead
        };
        let kept =
            |ahead: &Ahead| (0..6).filter_map(|page| Some(ahead.get(PageNo(page))?[0])).collect::<Vec<_>>();
        let snapshots = [ask(), ask(), ask()];
        assert!(kept(&snapshots[0]).is_empty(), "nothing has arrived");
        (0..6).zip(&fetch).for_each(|(index, fetch)| fetch.image.set(Ok(vec![index].into())).unwrap());
        assert_eq!(snapshots.each_ref().map(kept), [vec![2, 3, 4, 5], vec![4, 5], vec![]]);
        drop(snapshots);
        assert_eq!(all.available_permits(), 6 * PAGE_BYTES);
    }
}
