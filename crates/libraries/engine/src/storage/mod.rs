//! What the engine asks of its host: versions of a database's pages, one write lock, and a place to commit.
//!
//! An error from any of these reaches the user unchanged, so its code should be one of the protocol's, such as
//! `OVERLOADED` or `UNAVAILABLE`. Any of the futures may be dropped before it is done.

mod paths;
mod spare_pages;
mod write_buffer;

pub use paths::Paths;
pub use spare_pages::recycle_page;
pub use write_buffer::{ChangedPage, Commit, Spilled, WriteBuffer};

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_hrana::Error;

pub trait Storage: Send + Sync {
    fn page_size(&self) -> PageSize;

    /// The newest version, with every commit that has been published. Called once for each transaction.
    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error>;

    /// Whether statements have lately missed so many pages that even a small write should gather its own first.
    fn keeps_missing(&self) -> bool {
        false
    }

    /// Waits its turn for the one write lock. The engine then takes a snapshot, and finds out for itself whether
    /// its old one has gone stale.
    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>>;

    /// It decides [which functions](tidewell_sql_text::too_new) a definition may call.
    fn cluster_version(&self) -> u16 {
        u16::MAX
    }

    /// Whether a transaction that now begins to write is to gather its [`Commit::paths`].
    fn wants_paths(&self) -> bool {
        false
    }
}

/// A page that a write is about to need. One that isn't cached may turn out to be no leaf.
#[derive(Clone, Copy)]
pub struct Leaf {
    pub page: PageNo,
    pub parent: Option<PageNo>,
}

/// The database at one position. Its pages must stay readable until it is dropped.
pub trait Snapshot: Send + Sync + 'static {
    fn position(&self) -> Position;

    /// Zero for a new database. The engine asks for no page above it.
    fn page_count(&self) -> u32;

    /// Must change when a restore puts the database back, since SQLite would trust its schema counter.
    fn epoch(&self) -> u64;

    /// The page, if it can be had without waiting.
    fn cached(&self, page: PageNo) -> Option<Bytes>;

    /// [`Self::cached`] is about to be asked for these. Looking them up together waits for memory once, and not for each.
    fn preload(&self, _pages: &[PageNo]) {}

    /// A read in a class that blocks no statement may fail where another would wait.
    fn read(&self, page: PageNo, class: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>>;

    /// Starts to bring pages into the cache, all at once, and returns without waiting. A `read` of one of them
    /// should join the fetch that is under way.
    fn prefetch(&self, pages: &[PageNo]);

    /// The same, for a reader that will go on to the pages' siblings. Their page server fetches those too.
    fn prefetch_groups(&self, pages: &[PageNo]) {
        self.prefetch(pages);
    }

    /// The same, for pages that are as likely to go unread. They take only spare bandwidth.
    fn guess(&self, pages: &[PageNo]) {
        self.prefetch(pages);
    }

    /// Starts to fetch one page, with any that [`crate::prefetch::follow_route`] leads to from it. A `read` in the same class
    /// should join that fetch.
    fn fetch_along(&self, _page: PageNo, _class: ReadClass, _route: Bytes) {}

    /// Brings pages into the cache for a write that will run on a later snapshot, and waits for them. False if some failed.
    fn gather(self: Arc<Self>, leaves: Vec<Leaf>) -> BoxFuture<'static, bool> {
        Box::pin(async move {
            let pages = Vec::from_iter(
                leaves.iter().map(|leaf| leaf.page).filter(|page| self.cached(*page).is_none()),
            );
            self.prefetch(&pages);
            futures::future::try_join_all(pages.iter().map(|&page| self.read(page, ReadClass::Prefetch)))
                .await
                .is_ok()
        })
    }

    /// Says which pages a statement has read or written, without the guesses that were made for it. A scan lists none.
    fn note_statement(&self, _pages: &[PageNo], _writes: bool, _ends_transaction: bool) {}

    /// The pages that have come with others since this was last called, so that their use can be counted.
    fn take_unasked(&self) -> Vec<PageNo> {
        Vec::new()
    }
}

/// Dropping it releases the lock.
pub trait WriteLock: Send {
    /// Whether another writer is known to be waiting for it.
    fn is_awaited(&self) -> bool {
        false
    }

    /// Whether a `VACUUM` should [build on no stored page](Commit::is_whole), even if none is free.
    fn prefers_whole_commit(&self) -> bool {
        false
    }

    /// Publishes a transaction at the next position, releases the lock and gives the snapshot at that position.
    /// It need not wait for durability: the host holds back the answer until [`crate::report::Report::seen`] is durable.
    fn commit(self: Box<Self>, commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>>;
}
