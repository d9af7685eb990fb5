//! Why a writer, or the recovery that comes before it, has ended.

use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Row;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum End {
    /// Everything appended was committed.
    #[error("the database is suspended")]
    Suspended,
    /// Whatever was uncommitted may yet be committed by the successor. The row is absent if it is gone.
    #[error("another writer has the database")]
    Fenced(Option<Box<Row>>),
    /// The catalog turned the wake down for now.
    #[error("{0}")]
    Overloaded(String),
    /// The catalog turned the wake down, on a quota or for a lost commit.
    #[error("{0}")]
    Refused(Refusal),
}
