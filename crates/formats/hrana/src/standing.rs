//! What a failure does to a stream.
//!
//! A stream's state must be what its client believes, or part of a transaction commits alone, or a write is
//! acknowledged inside a transaction that nobody will commit. The engine follows these rules for the statements that it
//! runs, and the gateway for those that it must answer itself. docs/transactions.md gives them as a table.

use serde::{Deserialize, Serialize};

use crate::{Error, StreamResponse, StreamResult};

/// Where a stream stands with its transaction. Batons hold it, so new cases go at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Autocommit,
    /// If its connection is gone, it was rolled back, or else committed by a request whose answer was lost.
    Open,
    /// The server rolled it back. Statements fail until the client ends it.
    Aborted,
    /// Autocommit, after a transaction that failed. Some clients follow that with `ROLLBACK`, and others never do.
    Ended,
    /// The same, but the `COMMIT` may have happened.
    Unsettled,
    /// Autocommit, after a transaction has failed to begin. The writes that were sent for it fail.
    Forfeited,
    /// The same, for a client that has lost its baton in a transaction. Its `COMMIT` may have happened.
    Orphaned,
    /// Forfeited, by SQLite's own rollback. Until a write is refused, later requests find what they would in SQLite.
    Vanished,
    /// Autocommit, after a transaction was lost with an error that its client may have hidden. The next statement fails.
    Untold,
    /// Autocommit, after a `ROLLBACK` that was sent as `@tursodatabase/serverless` sends it. Statements of the
    /// transaction may be queued behind that, which only a compute can find out.
    Dismissed,
}

/// What a statement means to a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Begin,
    /// It begins a transaction unless one is open.
    Savepoint,
    Commit,
    Rollback,
    /// A query, or a setting of the stream's own.
    Read,
    /// Anything else.
    Write,
}

/// What is to be done with a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Run,
    /// Without running.
    Succeed,
    Fail,
}

/// What a statement's failure has left of the transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remains {
    Whole,
    /// The statement ended it, as a failed `COMMIT` or `RAISE(ROLLBACK)` does. `is_heeded` says that the client asks
    /// whether a transaction is open before it sends more of one.
    Undone {
        is_heeded: bool,
    },
    /// The server has rolled it back, or must.
    Lost,
    /// The request was given up. Only a compute can tell whether it, or an earlier copy, committed.
    Unknown,
}

/// What is known of a request's client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manner {
    /// It speaks version 1 or 2, and so can't ask whether a transaction is open.
    pub is_blind: bool,
    /// It sent this request before it could know that its transaction was forfeited.
    pub expects_transaction: bool,
    /// Its URL says that it was in a transaction, whatever its baton says.
    pub is_marked: bool,
    /// The stream that its URL says held that transaction.
    pub marked_stream: Option<u64>,
    /// Its URL also says that it had opened a stream for that transaction.
    pub had_own_stream: bool,
    /// It may be one that forgets its baton, and the gateway knows no URL to mark for it.
    pub is_unmarkable: bool,
    /// A gateway sends this for such a client, which has hung up in a transaction.
    pub has_hung_up: bool,
}

impl Standing {
    /// Whether the client believes that it is in a transaction.
    pub fn in_transaction(self) -> bool {
        matches!(self, Self::Open | Self::Aborted)
    }

    /// Whether the writes that the client has already sent are to fail.
    pub fn is_forfeited(self) -> bool {
        matches!(self, Self::Forfeited | Self::Vanished)
    }

    /// As a request finds it.
    #[must_use]
    pub fn for_request(self, manner: Manner) -> Self {
        match self {
            Self::Autocommit if manner.is_marked => Self::Orphaned,
            Self::Autocommit | Self::Vanished if manner.expects_transaction => Self::Forfeited,
            Self::Vanished => Self::Autocommit,
            Self::Forfeited if !manner.expects_transaction => Self::Ended,
            Self::Orphaned if !manner.is_marked => Self::Autocommit,
            _ => self,
        }
    }

    /// Rules on a statement before it runs, and gives the standing from then on.
    pub fn meet(self, verb: Verb) -> (Ruling, Self) {
        match (self, verb) {
            (Self::Autocommit | Self::Open | Self::Dismissed, _) => (Ruling::Run, self),
            (_, Verb::Rollback) => (Ruling::Succeed, Self::Autocommit),
            (Self::Unsettled | Self::Orphaned, Verb::Commit) => (Ruling::Fail, Self::Unsettled),
            (_, Verb::Commit) => (Ruling::Fail, Self::Ended),
            (Self::Aborted, _) | (Self::Forfeited | Self::Orphaned, Verb::Write | Verb::Savepoint) => {
                (Ruling::Fail, self)
            }
            (Self::Vanished, Verb::Write | Verb::Savepoint) | (Self::Untold, _) => {
                (Ruling::Fail, Self::Forfeited)
            }
            (_, Verb::Read) => (Ruling::Run, self),
            _ => (Ruling::Run, Self::Autocommit),
        }
    }

    /// The standing once a statement that was to run has failed. If that isn't `Open`, the transaction is to be rolled
    /// back, so a `ROLLBACK` has succeeded after all.
    #[must_use]
    pub fn after_failure(self, verb: Verb, remains: Remains, manner: Manner) -> Self {
        match (verb, remains) {
            (Verb::Begin | Verb::Savepoint, _) if self != Self::Open => Self::Forfeited,
            _ if self != Self::Open => self,
            (Verb::Rollback, _) => Self::Autocommit,
            // Knex takes any answer to its COMMIT for the end, and would go on to write into the transaction.
            (Verb::Commit, Remains::Unknown) if manner.is_blind => Self::Unsettled,
            (Verb::Commit, _) if manner.is_blind => Self::Ended,
            (Verb::Commit, Remains::Undone { .. }) => Self::Ended,
            (_, Remains::Whole | Remains::Unknown) => Self::Open,
            (_, Remains::Undone { is_heeded: true }) if !manner.is_blind => Self::Vanished,
            (_, Remains::Undone { .. } | Remains::Lost) => Self::Aborted,
        }
    }

    /// The standing once the client has been given `error`, which may leave a commit in doubt.
    #[must_use]
    pub fn having_told(self, error: &Error) -> Self {
        if self == Self::Ended && error.code == crate::code::OUTCOME_UNKNOWN { Self::Unsettled } else { self }
    }
}

/// Makes over the results of a pipeline that ends with `get_autocommit` and `close`, and failed to end the transaction
/// that it arrived in. Its stream is to stay open, and aborted.
///
/// That is how the Rust and Python clients send `COMMIT`. Told that autocommit is on, they would report a second
/// `commit()` as a success, and told that it is off, they would send their next write to a new stream without `BEGIN`.
/// Only an error of a whole result makes them keep their baton.
pub fn refuse_to_close(results: &mut [StreamResult], error: &Error) {
    if let [first, .., is_autocommit, close] = results {
        *is_autocommit = Ok(StreamResponse::GetAutocommit { is_autocommit: false }).into();
        (*first, *close) = (Err(error.clone()).into(), Err(error.clone()).into());
    }
}
