//! The read path: a database's pages at a position, from its layers in the store.
//!
//! A [`Head`] gives a [`View`], which finds each page's group. Its blocks come from the caches, or else by a transfer
//! that waits its turn in the process's one scheduler. Nothing here writes layers.

mod budget;
mod cache;
mod changes;
mod habits;
mod head;
mod head_bytes;
mod holdings;
pub mod large;
mod parts;
mod picks;
mod pieces;
mod pointers;
mod reader;
mod recent;
mod reliance;
mod remnants;
mod scheduler;
mod signposts;
mod store;
mod tiered;
mod transfers;
pub mod usage;
mod view;
mod warm;

pub use budget::Share;
pub use cache::{Cache, Cached, Key};
pub use changes::{changed_pages, trace_stream};
pub use head::{Head, Shelf, StoredChunk};
pub use holdings::Holdings;
pub use pieces::{CacheKey, fetch_many};
pub use reader::{Reader, Snapshot};
pub use reliance::{Object, Reliance};
pub use remnants::remnant_of;
pub use scheduler::Load;
pub use store::{Store, StoreOptions, Written};
use tidewell_layer_format::{Error, Result};
pub use tidewell_tier::{Options as TierOptions, Tier};

pub use view::{Span, StoredCommits, Target, Unread, View};
pub use warm::{Forest, Plan, Recalled};

/// Runs work that would hold up other tasks: compression, and reads of a spool.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    joined(tokio::task::spawn_blocking(work).await)
}

pub fn joined<T>(outcome: Result<Result<T>, tokio::task::JoinError>) -> Result<T> {
    outcome.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Err(Error::stopping()),
    })
}
