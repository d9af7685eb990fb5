//! What a request may do, and what it is told of its transactions.

use std::time::Duration;

use tidewell_core::Position;
use tidewell_hrana::{Error, code};
use tidewell_sqlite::{SqliteError, sys};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadWrite,
    /// A write fails with `SQLITE_READONLY`.
    ReadOnly,
    /// The request may have run before. If any of it could write, it fails whole with `OUTCOME_UNKNOWN`.
    Resent,
}

/// What a request saw, made and cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// For `Tidewell-Position`: what the last transaction made, or else saw. `None` if no SQL ran.
    pub position: Option<Position>,
    /// The answer may leave once this is durable.
    pub seen: Position,
    pub commits: u32,
    /// How often a transaction was run again on a newer snapshot, and how often an answer then differed.
    pub replays: u32,
    pub conflicts: u32,
    /// It began a concurrent transaction.
    pub began_concurrent: bool,
    pub cpu: Duration,
}

pub fn maybe_committed() -> Error {
    Error::new(
        code::OUTCOME_UNKNOWN,
        "the request was sent to a compute that did not answer; it may have committed",
    )
}

/// A statement's way of saying that it must be run under the lock, on the newest snapshot.
pub fn stale() -> Error {
    busy("another transaction committed after this one began to read; run it again".into())
}

pub fn busy(why: String) -> Error {
    let message = format!("database is locked: {why}");
    SqliteError { extended_code: sys::SQLITE_BUSY_SNAPSHOT, message, has_offset: false }.into()
}

/// Whether it is a failure of the host's, and nothing that the statement did.
pub fn is_hosts(error: &Error) -> bool {
    [code::OVERLOADED, code::UNAVAILABLE, code::OUTCOME_UNKNOWN, code::DAMAGED].contains(&error.code.as_str())
}
