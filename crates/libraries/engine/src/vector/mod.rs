//! Vector search, in libSQL's SQL.
//!
//! A vector index is an ordinary index on an expression, whose values are [`tidewell_vector`]'s codes. So SQLite keeps
//! it, within each transaction, and nothing here writes. `definition` completes a `CREATE INDEX`, `search` answers
//! `vector_top_k`, and `outline` and `pages` read an index, and fetch rows, in bulk.
//! SQLite reaches them through `ffi::vector`.

mod definition;
mod entries;
mod index;
mod key;
mod outline;
mod pages;
mod search;

pub use definition::VectorIndex;
pub(crate) use definition::{FUNCTION, complete, fit_to_rows};
pub(crate) use key::Key;
pub(crate) use search::top_k;

use crate::ffi::{Handle, SqliteError, sys};

fn failure(extended_code: i32, message: impl Into<String>) -> SqliteError {
    SqliteError { extended_code, message: message.into(), has_offset: false }
}

pub(crate) fn refusal(message: impl Into<String>) -> SqliteError {
    failure(sys::SQLITE_ERROR, message)
}

/// Shares the thread, and fails if the statement must stop.
fn go_on(handle: &Handle) -> Result<(), SqliteError> {
    handle.hooks.may_go_on().then_some(()).ok_or_else(|| failure(sys::SQLITE_INTERRUPT, "interrupted"))
}

fn damage() -> SqliteError {
    failure(
        sys::SQLITE_CORRUPT,
        "vector index(search): the index disagrees with its table; REINDEX may mend it",
    )
}

impl From<tidewell_vector::Error> for SqliteError {
    fn from(error: tidewell_vector::Error) -> Self {
        refusal(error.0)
    }
}
