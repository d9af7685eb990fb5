//! Asking for pages before SQLite does, so that a cold statement waits for the store a few times and not once a page.
//!
//! Nothing here can change an answer: all that comes of it is calls to [`crate::storage::Snapshot::prefetch`] and
//! [`crate::storage::Snapshot::fetch_along`].

mod bytecode;
mod clues;
mod lookout;
mod lookups;
mod nearby;
mod overflow;
mod pretend;
mod read_ahead;
mod rig;
mod route;
mod scout;
mod trail;
mod usage;

pub(crate) use bytecode::{QueryHints, explain};
pub use clues::{KEY_COLUMNS_MAX, clue, clues, is_preamble};
pub(crate) use lookout::Lookout;
pub(crate) use lookups::Lookups;
pub(crate) use nearby::Nearby;
pub(crate) use read_ahead::ReadAhead;
pub(crate) use rig::{Rig, STATEMENT_TIME};
pub use route::follow_route;
pub(crate) use route::{Descent, Key, Order, Routes, Ties};
pub(crate) use scout::{WINDOW_MIN, scout, scout_in_line};

use bytes::Bytes;
use tidewell_budget::Predictor;
use tidewell_core::PageNo;

use crate::storage::Snapshot;

/// What a statement asks for pages with.
#[derive(Clone, Copy)]
pub(crate) struct Prefetcher<'a> {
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
fn existing(snapshot: &dyn Snapshot, page: u32) -> Option<PageNo> {
    (1..=snapshot.page_count()).contains(&page).then_some(PageNo(page))
}

fn cached(snapshot: &dyn Snapshot, page: u32) -> Option<Bytes> {
    snapshot.cached(existing(snapshot, page)?)
}
