//! A database's pages as objects in a store, laid out so that a cold read takes two requests in series.
//!
//! - A [`Head`] names a *snapshot*, which is every page at one position, and the log records since. For an idle
//!   database one object holds the head, those records, the snapshot's index and its *wake set* of pages.
//! - A snapshot keeps pages in *groups*: a branch page with all that is below it, or else a bucket of page numbers.
//!   A group is a short stack of *blocks*, an image layer under delta layers, all fetched in one round.
//! - *Signposts* lead from a value that is sought to its group, and are read beside the head.
//! - A *checkpoint* folds records into a new snapshot. It places pages, and merges the stacks that need it.
//! - A head's *ledger* lists earlier snapshots and their records, which are the history, and every object that the
//!   database owns. No wake reads it.
//!
//! A page server drives a [`Timeline`]. Everything else reads through a [`View`]. `docs/storage.md` has the formats.

mod block;
mod budget;
mod cache;
mod checkpoint;
#[cfg(test)]
mod decoder_tests;
mod directory;
mod discover;
mod disk;
mod draft;
mod entry;
mod error;
mod fork;
mod head;
mod large;
mod layout;
mod ledger;
mod marker;
mod merge;
mod object;
mod pack;
mod reader;
mod records;
mod scheduler;
mod signposts;
mod snapshot;
mod spool;
mod store;
mod survey;
mod sweep;
mod table;
mod timeline;
mod transfers;
mod view;
mod wake_set;

pub use budget::Share;
pub use discover::{Candidate, Packs, ROOT, uploaded_under, written_by};
pub use disk::DiskCache;
pub use error::{Error, ObjectName, Result};
pub use fork::Import;
pub use head::{Head, Point};
pub use large::LargeWriter;
pub use ledger::Retention;
pub use scheduler::{Load, Tenant};
pub use signposts::SignpostWriter;
pub use spool::Spool;
pub use store::{Store, StoreOptions};
pub use survey::Trees;
pub use sweep::{Listing, delete_database};
pub use timeline::{Backlog, CHUNKS_MAX, Depth, Timeline, Upload};
pub use view::View;

/// Runs work that would hold up other tasks: compression, and reads of a spool.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    joined(tokio::task::spawn_blocking(work).await)
}

fn joined<T>(outcome: Result<Result<T>, tokio::task::JoinError>) -> Result<T> {
    outcome.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Err(Error::stopping()),
    })
}
