//! Asking for pages before SQLite does, so that a cold statement waits for the store a few times and not once a page.
//!
//! Nothing here can change an answer: all that comes of it is calls to [`crate::Snapshot::prefetch`] and
//! [`crate::Snapshot::fetch_along`].

mod bytecode;
mod clues;
mod interior;
mod lookups;
mod nearby;
mod overflow;
mod pretend;
mod read_ahead;
mod record;
mod route;
mod scout;
mod spare;
mod trail;

pub use clues::{KEY_COLUMNS_MAX, KeyPart, clue, clues};
pub use interior::read_varint;
pub(crate) use lookups::Lookups;
pub(crate) use nearby::Nearby;
pub(crate) use read_ahead::ReadAhead;
pub use record::{fields, key_parts};
pub(crate) use route::Routes;
pub use route::follow_route;
pub(crate) use scout::{Lookout, Plan, scout, scout_in_line};
pub(crate) use spare::Spare;

use bytes::Bytes;
use tidewell_core::PageNo;

use crate::Snapshot;

/// The page with this number, if there is one. A number that was read from a page may be anything.
fn existing(snapshot: &dyn Snapshot, page: u32) -> Option<PageNo> {
    (1..=snapshot.page_count()).contains(&page).then_some(PageNo(page))
}

fn cached(snapshot: &dyn Snapshot, page: u32) -> Option<Bytes> {
    snapshot.cached(existing(snapshot, page)?)
}
