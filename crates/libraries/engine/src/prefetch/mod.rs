//! Asking for the pages that a running statement is about to read, so that it waits for the store a few times and not once
//! a page. Guesses that need a connection of their own are `tidewell_lookahead`'s.
//!
//! Nothing here can change an answer: all that comes of it is calls to [`crate::storage::Snapshot::prefetch`] and
//! [`crate::storage::Snapshot::fetch_along`].

mod leaf_search;
mod nearby;
mod overflow;
mod read_ahead;
mod route;
mod usage;

pub use leaf_search::LeafSearch;
pub use nearby::Nearby;
pub use read_ahead::ReadAhead;
pub use route::{Descent, Key, Order, Routes, Ties};
pub use route::{InsertRoutes, RowOfEntry, follow_route};
pub use usage::Usage;

use bytes::Bytes;
use tidewell_budget::Predictor;
use tidewell_core::PageNo;

use crate::storage::Snapshot;

/// What a statement asks for pages with.
#[derive(Clone, Copy)]
pub struct Prefetcher<'a> {
    pub snapshot: &'a dyn Snapshot,
    pub usage: &'a usage::Usage,
    pub page_bytes: usize,
}

impl Prefetcher<'_> {
    fn ask(self, predictor: Predictor, pages: impl IntoIterator<Item = u32>) {
        self.usage.prefetch(self.snapshot, predictor, pages.into_iter());
    }
}

/// The page with this number, if there is one. A number that was read from a page may be anything.
pub fn existing(snapshot: &dyn Snapshot, page: u32) -> Option<PageNo> {
    (1..=snapshot.page_count()).contains(&page).then_some(PageNo(page))
}

fn cached(snapshot: &dyn Snapshot, page: u32) -> Option<Bytes> {
    snapshot.cached(existing(snapshot, page)?)
}
