//! A stream's state machine: what a failure does to a stream.
//!
//! A stream's state must be what its client believes, or part of a transaction commits alone, or a write is
//! acknowledged inside a transaction that nobody will commit. Where two programs send the same bytes and believe
//! different things, one rule decides: a client that may still be in a failed transaction writes nothing outside a new one.
//!
//! Only [`StreamState::step`] changes a state, and it knows no time. The engine takes the steps for the statements that
//! it runs, and the gateway for those that it must answer itself. docs/streams.md gives them as a table.

use crate::{Dialect, Error, Form, Manner, StreamResponse, StreamResult};

/// Where a stream stands with its transaction. Batons hold these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, prost::Enumeration)]
pub enum Standing {
    Autocommit = 0,
    /// A transaction is open. If its connection is gone, it was rolled back, or a request whose answer was lost
    /// committed it.
    Open = 1,
    /// The server rolled the transaction back. Statements fail until the client ends it.
    Aborted = 2,
    /// The last transaction failed. Some clients follow that with `ROLLBACK`, and others never do.
    Ended = 3,
    /// The last transaction ended with a `COMMIT` that may have happened.
    Unsettled = 4,
    /// A transaction failed to begin. The writes that were sent for it fail.
    Forfeited = 5,
    /// The client lost its baton during a transaction. Its writes fail, and its `COMMIT` may have happened.
    Orphaned = 6,
    /// SQLite rolled the transaction back. The writes that were sent for it fail, and later requests find autocommit.
    Vanished = 7,
    /// A transaction was lost with an error that the client may have hidden. The next statement fails.
    Untold = 8,
}

/// The default is the state of a new stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StreamState {
    pub standing: Standing,
    /// The stream began as a driver begins one for a single transaction, so nothing on it is meant to commit alone.
    /// The tasks of `transactionAsync` can queue statements behind its `ROLLBACK`, so there this holds until the stream
    /// commits or begins again. `@libsql/client` doesn't notice a statement that ends its transaction, so there it
    /// holds until [`Event::DriverEnds`].
    pub is_for_one_transaction: bool,
}

/// What a statement means to a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Begin,
    /// It begins a transaction unless one is open. A `BEGIN` that a driver adds by itself counts as one.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A request arrives. See [`Manner::expects_transaction`].
    Request { expects_transaction: bool },
    /// A `COMMIT` or `ROLLBACK` is next that is no part of a script, and wants no rows. `@libsql/client` sends its own
    /// so, and none that it is given.
    DriverEnds,
    /// A statement is next. If it is to run, `Ran` or `Failed` follows.
    Meets(Verb),
    /// `is_open` says whether SQLite now has a transaction.
    Ran { verb: Verb, is_open: bool },
    /// Unless the stream is then `Open`, the transaction is to be rolled back, so a `ROLLBACK` succeeds after all.
    Failed { verb: Verb, remains: Remains },
    /// The client is given `OUTCOME_UNKNOWN` for a statement.
    ToldOfDoubt,
    /// A commit that had run may not have reached the log.
    CommitDoubted,
    /// The server has ended the client's transaction.
    Aborted,
    /// A script has left a savepoint open, on a stream that its client closes.
    SavepointLost,
}

impl Standing {
    /// Whether the client believes that it is in a transaction.
    pub fn in_transaction(self) -> bool {
        matches!(self, Self::Open | Self::Aborted)
    }

    /// The answer to `get_autocommit`. A driver that hears of its lost transaction lets its program roll that back.
    pub fn shows_autocommit(self) -> bool {
        !self.in_transaction() && self != Self::Orphaned
    }

    /// Whether the writes that the client has already sent are to fail.
    pub fn is_forfeited(self) -> bool {
        matches!(self, Self::Forfeited | Self::Vanished)
    }
}

impl From<Standing> for StreamState {
    fn from(standing: Standing) -> Self {
        Self { standing, is_for_one_transaction: false }
    }
}

impl StreamState {
    /// The state that a request without a baton finds.
    pub fn new(manner: Manner, form: Form) -> Self {
        match manner.mark {
            Some(mark) => Self::orphaned(mark.is_for_one_transaction),
            None => Self {
                standing: Standing::Autocommit,
                is_for_one_transaction: manner.dialect.opens_for_one_transaction(form),
            },
        }
    }

    pub fn orphaned(is_for_one_transaction: bool) -> Self {
        Self { standing: Standing::Orphaned, is_for_one_transaction }
    }

    /// Whether its writes may be the rest of a failed transaction, and so fail until a `BEGIN` has succeeded.
    pub fn awaits_begin(self) -> bool {
        match self.standing {
            Standing::Orphaned => true,
            Standing::Ended | Standing::Unsettled => self.is_for_one_transaction,
            _ => false,
        }
    }

    /// Whether a client that lost its baton now must not be taken for a new one.
    pub fn needs_mark(self) -> bool {
        self.standing.in_transaction() || self.awaits_begin()
    }

    /// Gives the next state, and what becomes of the event's statement, if it has one.
    #[must_use]
    pub fn step(self, dialect: Dialect, event: Event) -> (Self, Ruling) {
        use Standing::*;
        let standing = match (event, self.standing) {
            (Event::Meets(verb), _) => return self.meet(verb),
            (Event::Failed { verb, remains }, _) => return self.fail(dialect, verb, remains),
            (Event::Ran { verb, is_open }, _) => {
                return (self.after_running(dialect, verb, is_open), Ruling::Run);
            }
            (Event::DriverEnds, standing) if self.lasts_until_driver_ends(dialect) => {
                // SQLite itself then says that no transaction is active.
                return (if standing == Unsettled { Autocommit } else { standing }.into(), Ruling::Run);
            }
            (Event::Request { expects_transaction: true }, Autocommit | Vanished) => Forfeited,
            (Event::Request { expects_transaction: false }, Vanished) => Autocommit,
            (Event::Request { expects_transaction: false }, Forfeited) => Ended,
            (Event::ToldOfDoubt, Ended) | (Event::CommitDoubted, Autocommit) => Unsettled,
            (Event::Aborted, _) => Aborted,
            (Event::SavepointLost, _) => Untold,
            (_, unchanged) => unchanged,
        };
        let is_for_one_transaction =
            self.is_for_one_transaction && (dialect.forgets_its_baton() || dialect == Dialect::Blind);
        (Self { standing, is_for_one_transaction }, Ruling::Run)
    }

    /// The state once the client has been given `error` for a statement.
    #[must_use]
    pub fn having_told(self, dialect: Dialect, error: &Error) -> Self {
        if error.code == crate::code::OUTCOME_UNKNOWN {
            self.step(dialect, Event::ToldOfDoubt).0
        } else {
            self
        }
    }

    /// Whether [`Event::DriverEnds`] means anything to it.
    pub fn lasts_until_driver_ends(self, dialect: Dialect) -> bool {
        self.is_for_one_transaction && dialect == Dialect::Blind
    }

    fn at(self, standing: Standing) -> Self {
        Self { standing, ..self }
    }

    fn rolled_back(self) -> Self {
        self.at(if self.is_for_one_transaction { Standing::Ended } else { Standing::Autocommit })
    }

    fn meet(self, verb: Verb) -> (Self, Ruling) {
        use Standing::*;
        match (self.standing, verb) {
            (Autocommit | Open, _) => (self, Ruling::Run),
            (_, Verb::Rollback) => (self.rolled_back(), Ruling::Succeed),
            (Unsettled | Orphaned, Verb::Commit) => (self.at(Unsettled), Ruling::Fail),
            (_, Verb::Commit) => (self.at(Ended), Ruling::Fail),
            (Aborted, _) | (Forfeited, Verb::Write | Verb::Savepoint) => (self, Ruling::Fail),
            (Vanished, Verb::Write | Verb::Savepoint) | (Untold, _) => (self.at(Forfeited), Ruling::Fail),
            (_, Verb::Write | Verb::Savepoint) if self.awaits_begin() => (self, Ruling::Fail),
            (_, Verb::Begin) if self.awaits_begin() => (self, Ruling::Run),
            (_, Verb::Read) => (self, Ruling::Run),
            _ => (Self::default(), Ruling::Run),
        }
    }

    fn after_running(self, dialect: Dialect, verb: Verb, is_open: bool) -> Self {
        let lasts = self.lasts_until_driver_ends(dialect);
        match (self.standing, is_open) {
            (Standing::Autocommit | Standing::Open, true) => self.at(Standing::Open),
            (_, true) => Self { standing: Standing::Open, is_for_one_transaction: lasts },
            (Standing::Open, false) if verb == Verb::Rollback => self.rolled_back(),
            (Standing::Open, false) if lasts => self.at(Standing::Unsettled),
            // `migrate()` sends a setting before its `BEGIN`.
            (Standing::Autocommit, false) if lasts => self,
            (Standing::Autocommit | Standing::Open, false) => Self::default(),
            (_, false) => self,
        }
    }

    fn fail(self, dialect: Dialect, verb: Verb, remains: Remains) -> (Self, Ruling) {
        use Standing::*;
        let is_blind = dialect == Dialect::Blind;
        let standing = match (verb, remains) {
            (Verb::Begin | Verb::Savepoint, _) if self.standing != Open && !self.awaits_begin() => {
                return (Forfeited.into(), Ruling::Fail);
            }
            _ if self.standing != Open => self.standing,
            (Verb::Rollback, _) => return (self.rolled_back(), Ruling::Succeed),
            // Knex takes any answer to its COMMIT for the end, and would go on to write into the transaction.
            (Verb::Commit, Remains::Unknown) if is_blind => Unsettled,
            (Verb::Commit, _) if is_blind => Ended,
            (Verb::Commit, Remains::Undone { .. }) => Ended,
            (_, Remains::Whole | Remains::Unknown) => Open,
            (_, Remains::Undone { is_heeded: true }) if !is_blind && !dialect.forgets_its_baton() => Vanished,
            (_, Remains::Undone { .. } | Remains::Lost) => Aborted,
        };
        (self.at(standing), Ruling::Fail)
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
