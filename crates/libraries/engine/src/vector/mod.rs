//! Vector search, in libSQL's SQL.
//!
//! A vector index is an ordinary index on an expression, whose values are [`tidewell_vector`]'s codes. So SQLite keeps
//! it, within each transaction, and nothing here writes. `definition` completes a `CREATE INDEX`, `search` answers
//! `vector_top_k`, and `outline` and `pages` read an index, and fetch rows, in bulk.
//! SQLite reaches them through a connection's hooks.

mod definition;
mod entries;
mod index;
mod outline;
mod pages;
mod search;

pub use definition::VectorIndex;
pub use definition::{complete, fitting};
pub use search::top_k;
use tidewell_sqlite::{Handle, SqliteError, failure, sys};

/// Shares the thread, and fails if the statement must stop.
fn go_on(handle: &Handle) -> Result<(), SqliteError> {
    handle.may_go_on().then_some(()).ok_or_else(|| failure(sys::SQLITE_INTERRUPT, "interrupted"))
}

fn damage() -> SqliteError {
    failure(
        sys::SQLITE_CORRUPT,
        "vector index(search): the index disagrees with its table; REINDEX may mend it",
    )
}
