//! Holds a stream to the rules of [`Standing`]: which statements may run, and what their failures leave.

use tidewell_hrana::{Batch, Condition, StreamRequest, StreamResult, refuse_to_close};
use tidewell_hrana::{Error, Remains, Ruling, Standing, Stmt, StmtResult, Verb, code};

use super::Stream;
use super::request::Request;
use crate::ffi::fiber;
use crate::prefetch::Work;
use crate::sql::{Kind, only_statement, tokens};

/// A statement's failure.
pub(super) struct Failed {
    pub error: Error,
    pub remains: Remains,
}

impl<E: Into<Error>> From<E> for Failed {
    fn from(error: E) -> Self {
        Self { error: error.into(), remains: Remains::Whole }
    }
}

/// Whether it is a failure of the host's, and nothing that the statement did.
pub(super) fn is_hosts(error: &Error) -> bool {
    [code::OVERLOADED, code::UNAVAILABLE, code::OUTCOME_UNKNOWN, code::DAMAGED].contains(&error.code.as_str())
}

fn lost_savepoint() -> Error {
    let message =
        "this SAVEPOINT and what follows it are lost, since its client closes the stream: send BEGIN first";
    Error::new(code::SQL_INPUT_ERROR, message)
}

fn closed_in_transaction() -> Error {
    let message = "this transaction was rolled back, since its client closes the stream in the middle of it, as with a \
        statement that was prepared before BEGIN. Send ROLLBACK, and prepare the statement inside the transaction";
    Error::new(code::SQL_INPUT_ERROR, message)
}

/// What a text of one statement means to a transaction. Any other text counts as a write.
pub fn verb(text: &str) -> Verb {
    match only_statement(text).map(Kind::of) {
        Ok(Kind::Query | Kind::Pragma { may_write: false }) => Verb::Read,
        Ok(Kind::Commit) => Verb::Commit,
        Ok(Kind::Rollback) => Verb::Rollback,
        Ok(Kind::Savepoint) if tokens(text).accept("SAVEPOINT") => Verb::Savepoint,
        Ok(kind) if kind != Kind::Savepoint && kind.may_begin() => Verb::Begin,
        _ => Verb::Write,
    }
}

/// The same for a script that has failed, or never ran.
pub fn script_verb(script: &str) -> Verb {
    let mut verbs = crate::sql::statements(script).map(verb);
    match (verbs.next(), verbs.next()) {
        (Some(only), None) => only,
        (Some(Verb::Begin), _) => Verb::Begin,
        _ => Verb::Write,
    }
}

impl Stream {
    pub(super) fn standing(&self) -> Standing {
        if self.has_live_transaction() { Standing::Open } else { self.standing }
    }

    /// Moves to a standing that has no live transaction.
    pub(super) fn stand(&mut self, standing: Standing, reason: &str) {
        self.roll_back();
        if self.state.in_transaction && !standing.in_transaction() {
            self.state.pragmas.remove("defer_foreign_keys");
        }
        (self.standing, self.reason) = (standing, reason.to_owned());
        self.state.in_transaction = standing.in_transaction();
    }

    /// Why the stream's standing keeps a statement from running.
    pub(super) fn objection(&self) -> Error {
        let why = match self.standing {
            Standing::Unsettled => {
                let message = "this transaction has ended, with a COMMIT that happened whole or not at all";
                return Error::new(code::OUTCOME_UNKNOWN, message);
            }
            Standing::Orphaned => {
                let message = "this statement did not run, since its client lost its stream in a transaction. That \
                    was rolled back, unless its COMMIT had been sent. Send ROLLBACK";
                return Error::new(code::OUTCOME_UNKNOWN, message);
            }
            Standing::Untold => {
                let message = "this statement did not run, since the script before it was rolled back: it left a \
                    SAVEPOINT open, and its client closes the stream. Send BEGIN first";
                return Error::new(code::TRANSACTION_ABORTED, message);
            }
            Standing::Forfeited | Standing::Vanished => {
                "this statement did not run, since its transaction has failed"
            }
            _ => "the server rolled this transaction back",
        };
        let reason = match self.reason.as_str() {
            "" => "it timed out, lost a request or failed to commit, or its database was suspended or moved",
            reason => reason,
        };
        Error::new(code::TRANSACTION_ABORTED, format!("{why} ({reason}); send ROLLBACK, and run it again"))
    }
}

impl Request<'_> {
    /// The statement's answer, if it isn't to run.
    pub(super) fn rule_on(&mut self, text: &str) -> Option<Result<StmtResult, Error>> {
        let stream = &mut *self.stream;
        if stream.standing == Standing::Autocommit {
            return None;
        }
        let (ruling, standing) = stream.standing.meet(verb(text));
        let objection = (ruling == Ruling::Fail).then(|| stream.objection());
        if standing != stream.standing {
            stream.stand(standing, &stream.reason.clone());
        }
        (ruling != Ruling::Run).then(|| objection.map_or(Ok(StmtResult::default()), Err))
    }

    /// Deals with the failure of a statement that found the stream at `before`, and gives its answer.
    pub(super) fn fail(&mut self, text: &str, before: Standing, failed: Failed) -> Result<StmtResult, Error> {
        let Failed { error, remains } = failed;
        // The rest of a transaction must not commit without a statement that the host failed.
        let remains = if remains == Remains::Whole && is_hosts(&error) { Remains::Lost } else { remains };
        let is_malformed = error.code.starts_with("SQL_") || error.code.starts_with("ARGS_");
        let verb = match verb(text) {
            Verb::Commit | Verb::Rollback if is_malformed => Verb::Write,
            verb => verb,
        };
        let standing = match before {
            // The client will never hear of it.
            Standing::Open if fiber::is_cancelled() => Standing::Aborted,
            _ => before.after_failure(verb, remains, self.stream.manner).having_told(&error),
        };
        if standing != before {
            self.stream.stand(standing, &error.message);
        }
        let has_rolled_back = before == Standing::Open && standing == Standing::Autocommit;
        if has_rolled_back { Ok(StmtResult::default()) } else { Err(error) }
    }

    /// Follows what becomes of the transaction that the request arrived in.
    pub(super) fn note_outcome(&mut self, text: &str, result: &Result<StmtResult, Error>) {
        self.trusts_savepoint &= result.is_ok();
        match result {
            _ if !self.continues_transaction => {}
            Err(error) => _ = self.setback.get_or_insert_with(|| error.clone()),
            Ok(_) if self.stream.is_autocommit() && verb(text) != Verb::Read => {
                self.continues_transaction = false;
                self.setback.take_if(|_| verb(text) != Verb::Rollback);
            }
            Ok(_) => {}
        }
    }

    /// Whether the request has statements, and ends with `get_autocommit` and `close`.
    pub(super) fn asks_and_closes(&self) -> bool {
        matches!(self.work, Work::Pipeline([_, .., StreamRequest::GetAutocommit, StreamRequest::Close]))
    }

    /// Keeps the stream of a request that [asks and closes](Self::asks_and_closes) open, if its client would otherwise
    /// carry on with a transaction that is gone.
    pub(super) fn check_closing(&mut self, results: &mut [StreamResult]) {
        let is_cut_short = self.continues_transaction.then(closed_in_transaction);
        if let Some(error) =
            self.setback.take().or(is_cut_short).filter(|_| self.stream.report().commits == 0)
        {
            refuse_to_close(results, &error);
            self.stream.is_closed = false;
            self.stream.abort(&error.message);
        } else if let [.., is_autocommit, close] = results
            && self.trusts_savepoint
            && self.stream.has_live_transaction()
        {
            // Python's `connection.executescript` hides this error, but keeps the baton.
            (*is_autocommit, *close) = (Err(lost_savepoint()).into(), Err(lost_savepoint()).into());
            self.stream.is_closed = false;
            self.stream.stand(Standing::Untold, "");
        }
    }

    /// The Rust and Python clients don't know that a savepoint can begin a transaction.
    pub(super) fn check_savepoint(&mut self, text: &str) -> Result<(), Error> {
        if self.asks_and_closes() && self.stream.is_autocommit() {
            self.trusts_savepoint = verb(text) == Verb::Savepoint;
            if self.trusts_savepoint && self.stream.is_single {
                return Err(lost_savepoint());
            }
        }
        Ok(())
    }

    /// Whether the running statement's client will find out that SQLite has rolled back, before it sends more. The
    /// clients that wrap each statement in a batch or a script send those that are queued, whatever they have learned.
    pub(super) fn is_heeded(&self) -> bool {
        match self.work {
            Work::Cursor(batch) => is_guarded(batch),
            Work::Pipeline(requests) => match &requests[self.index as usize] {
                StreamRequest::Batch { batch } => is_guarded(batch),
                request => matches!(request, StreamRequest::Execute { .. }),
            },
        }
    }

    /// `@libsql/client` sends its own `ROLLBACK` as `execute`. One that it is merely given goes in a batch, which asks
    /// for its rows, and the client then carries on as if its transaction were open.
    pub(super) fn hides_rollback(&self, text: &str, stmt: &Stmt) -> bool {
        let is_lone_step = |requests: &[StreamRequest]| matches!(&requests[self.index as usize], StreamRequest::Batch { batch } if batch.steps.len() == 1);
        self.stream.manner.is_blind
            && stmt.want_rows == Some(true)
            && self.stream.has_live_transaction()
            && matches!(self.work, Work::Pipeline(requests) if is_lone_step(requests))
            && verb(text) == Verb::Rollback
    }
}

/// Whether any step runs only inside a transaction.
fn is_guarded(batch: &Batch) -> bool {
    fn guards(condition: &Condition) -> bool {
        match condition {
            Condition::Not { cond } => **cond == Condition::IsAutocommit,
            Condition::And { conds } => conds.iter().any(guards),
            _ => false,
        }
    }
    batch.steps.iter().flat_map(|step| &step.condition).any(guards)
}
