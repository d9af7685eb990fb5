//! Where a reader gets a database's past.

use bytes::Bytes;
use tidewell_core::{PageNo, PageSize, PastCommit, Position, Timestamp};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the database is damaged: {0}")]
    Damaged(String),
    /// No reader has stopped there.
    #[error("the cursor is not one that this call gave")]
    NoSuchPlace,
    #[error("{0}")]
    Schema(String),
    /// It doesn't fit its table.
    #[error("{0}")]
    Shape(String),
    /// The table may have only rows that the filter can test by now.
    #[error("the shape's filter fails on a row that has changed")]
    PastRow,
    #[error(transparent)]
    Crowded(#[from] tidewell_transfer::Crowded),
}

impl Error {
    pub(crate) fn in_page(page: u32) -> Self {
        Self::Damaged(format!("page {page} is malformed"))
    }
}

/// Every position that is asked for is durable.
pub trait History: Sync {
    type Error: From<Error> + Send;

    fn page_size(&self) -> PageSize;

    /// The page count at a position, and the time of its commit.
    fn describe(&self, at: Position) -> impl Future<Output = Result<(u32, Timestamp), Self::Error>> + Send;

    fn read(
        &self,
        at: Position,
        pages: Vec<PageNo>,
    ) -> impl Future<Output = Result<Vec<Bytes>, Self::Error>> + Send;

    /// The first commits after `from`, up to `to`: at least one. One that lacks its changes comes alone.
    fn commits(
        &self,
        from: Position,
        to: Position,
        bytes_max: u32,
    ) -> impl Future<Output = Result<Vec<PastCommit>, Self::Error>> + Send;

    /// Is told what the read is about to hold beyond the usual, in all. The read fails if there is no room for that.
    fn make_room(&self, bytes: usize) -> Result<(), Self::Error>;

    /// Runs work that blocks, on a thread of its own.
    fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, Self::Error>> + Send;

    /// Runs work that goes through so many bytes, and can't yield.
    fn in_one_go<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> T;
}
