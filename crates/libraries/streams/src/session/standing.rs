//! Holds a stream to the rules of [`StreamState`]: which statements may run, and what their failures leave.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_budget::fiber;
use tidewell_engine::is_hosts;
use tidewell_hrana::{Batch, Condition, Dialect, Event, Form, StreamRequest, StreamState};
use tidewell_hrana::{Error, Remains, Ruling, Standing, Stmt, StmtResult, Verb, code};
use tidewell_sql_text::{Kind, Work, only_statement, statements, verb};

use super::Stream;
use super::request::Request;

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

impl Stream {
    pub(super) fn standing(&self) -> Standing {
        if self.has_live_transaction() { Standing::Open } else { self.machine.standing }
    }

    pub(super) fn stream_state(&self) -> StreamState {
        StreamState { standing: self.standing(), ..self.machine }
    }

    pub(super) fn shows_autocommit(&self) -> bool {
        self.standing().shows_autocommit()
    }

    /// Where `event` would lead.
    pub(super) fn step(&self, event: Event) -> (StreamState, Ruling) {
        self.stream_state().step(self.manner.dialect, event)
    }

    /// Takes the step for an event that leaves no live transaction.
    pub(super) fn pass(&mut self, event: Event, reason: &str) {
        let next = self.step(event).0;
        if next != self.stream_state() || event == Event::Aborted {
            self.stand(next, reason);
        }
    }

    /// Moves to a state that has no live transaction.
    pub(super) fn stand(&mut self, next: StreamState, reason: &str) {
        self.roll_back();
        if self.state.in_transaction && !next.standing.in_transaction() {
            self.state.pragmas.remove("defer_foreign_keys");
        }
        (self.machine, self.reason) = (next, reason.to_owned());
        self.state.in_transaction = next.standing.in_transaction();
    }

    /// A script that fails can leave open a transaction that it was to commit.
    pub(super) fn end_unmarked_transaction(&mut self) {
        if let Some(no_url) = self.manner.no_url.filter(|_| self.has_live_transaction()) {
            self.abort(no_url.explanation());
        }
    }

    /// Why the stream's standing keeps a statement from running.
    pub(super) fn objection(&self) -> Error {
        let why = match self.machine.standing {
            Standing::Unsettled if self.machine.lasts_until_driver_ends(self.manner.dialect) => {
                let message = "this statement did not run, since its transaction was given COMMIT as one of its \
                    statements. Write in a new transaction";
                return Error::new(code::SQL_INPUT_ERROR, message);
            }
            Standing::Unsettled => {
                let message = "this transaction has ended, with a COMMIT that happened whole or not at all";
                return Error::new(code::OUTCOME_UNKNOWN, message);
            }
            Standing::Orphaned => {
                let message = "this statement did not run, since its client lost its stream in a transaction. That \
                    was rolled back, unless its COMMIT had been sent. Send ROLLBACK";
                return Error::new(code::OUTCOME_UNKNOWN, message);
            }
            Standing::Ended if self.machine.awaits_begin() => {
                let message = "this statement did not run, since it may belong to the transaction that this \
                    stream began with, which was rolled back. Write in a new transaction, or reconnect. A \
                    connection that runs a query before its first transaction is not held back like this";
                return Error::new(code::TRANSACTION_ABORTED, message);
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
    pub(super) fn rule_on(&mut self, text: &str, stmt: &Stmt) -> Option<Result<StmtResult, Error>> {
        if self.is_unseen_rollback(text, stmt) {
            if self.stream.standing() == Standing::Open {
                self.stream.abort("a script of several statements failed in it");
            }
            return Some(Ok(StmtResult::default()));
        }
        self.note_drivers_end(text, stmt);
        let stands_alone = self.is_meant_to_stand_alone(text);
        let stream = &mut *self.stream;
        if stream.machine.standing == Standing::Autocommit {
            return None;
        }
        let form = match self.work {
            Work::Pipeline(requests) => Form::Pipeline(&requests[self.index as usize..]),
            Work::Cursor(batch) => Form::Cursor(batch),
        };
        let verb = match verb(text) {
            Verb::Begin if stmt.want_rows == Some(false) && stream.manner.dialect.adds_begin_to(form) => {
                Verb::Savepoint
            }
            Verb::Write if stands_alone => Verb::Read,
            verb => verb,
        };
        let (next, ruling) = stream.step(Event::Meets(verb));
        let objection = (ruling == Ruling::Fail).then(|| stream.objection());
        if next != stream.machine {
            stream.stand(next, &stream.reason.clone());
        }
        (ruling != Ruling::Run).then(|| objection.map_or(Ok(StmtResult::default()), Err))
    }

    /// Whether it is the `ROLLBACK` that Go's driver puts behind a script, to run if that fails. The program isn't told
    /// of it, and may go on with its transaction. Only a script that holds a whole transaction expects that to end.
    fn is_unseen_rollback(&self, text: &str, stmt: &Stmt) -> bool {
        if text != "ROLLBACK" || stmt.want_rows != Some(false) || self.stream.manner.dialect != Dialect::Blind
        {
            return false;
        }
        let Work::Pipeline(requests) = self.work else { return false };
        let StreamRequest::Batch { batch } = &requests[self.index as usize] else { return false };
        let [.., last, rollback] = &batch.steps[..] else { return false };
        let succeeded = Condition::Ok { step: batch.steps.len() as u32 - 2 };
        self.step as usize + 1 == batch.steps.len()
            && matches!(&rollback.condition, Some(Condition::Not { cond }) if **cond == succeeded)
            && self.stream.standing().in_transaction()
            && (self.continues_transaction
                || last.stmt.sql.as_deref().is_some_and(|sql| verb(sql) != Verb::Commit))
    }

    /// Whether a statement that follows the end of a transaction of `@libsql/client` is surely not the rest of it. No
    /// transaction can hold a `VACUUM`, and a batch that commits and begins again knows that it has none in between.
    fn is_meant_to_stand_alone(&mut self, text: &str) -> bool {
        let machine = self.stream.machine;
        machine.lasts_until_driver_ends(self.stream.manner.dialect)
            && machine.awaits_begin()
            && (only_statement(text).is_ok_and(|sql| Kind::of(sql) == Kind::Vacuum)
                || machine.standing == Standing::Unsettled && self.batch_begins_again())
    }

    fn batch_begins_again(&mut self) -> bool {
        let (index, step) = (self.index as usize, self.step as usize);
        let begins = self.begins.get_or_insert_with(|| {
            let texts = self.work.texts(&self.stream.state.stored_sql);
            let mut verbs = BTreeMap::new();
            let mut is_begin =
                |sql: &str| *verbs.entry(sql.as_ptr()).or_insert_with(|| verb(sql)) == Verb::Begin;
            texts.iter().filter(|text| is_begin(text.sql())).map(|text| text.place).collect()
        });
        begins.range((index, step)..(index + 1, 0)).next().is_some()
    }

    fn note_drivers_end(&mut self, text: &str, stmt: &Stmt) {
        let (machine, dialect) = (self.stream.machine, self.stream.manner.dialect);
        if machine.lasts_until_driver_ends(dialect)
            && stmt.want_rows == Some(false)
            && !self.is_in_script()
            && matches!(verb(text), Verb::Commit | Verb::Rollback)
        {
            self.stream.machine = machine.step(dialect, Event::DriverEnds).0;
        }
    }

    pub(super) fn is_in_script(&self) -> bool {
        matches!(self.work, Work::Pipeline(all) if matches!(all[self.index as usize], StreamRequest::Sequence { .. }))
    }

    /// Refuses to begin a transaction that would outlast its request, if its client could lose it unseen.
    pub(super) fn check_mark(&self, text: &str) -> Result<(), Error> {
        let begins = || self.stream.is_autocommit() && matches!(verb(text), Verb::Begin | Verb::Savepoint);
        let Some(no_url) = self.stream.manner.no_url.filter(|_| begins()) else { return Ok(()) };
        let leaves_open = *self.leaves_open.get_or_init(|| {
            let (texts, mut read) = (self.work.texts(&self.stream.state.stored_sql), BTreeSet::new());
            let is_boundary = |kind: &Kind| kind.may_begin() || matches!(kind, Kind::Commit | Kind::Rollback);
            let mut texts = texts.iter().rev().map(|text| text.sql()).filter(|sql| read.insert(sql.as_ptr()));
            texts
                .find_map(|sql| statements(sql).map(Kind::of).filter(is_boundary).last())
                .is_none_or(Kind::may_begin)
        });
        if leaves_open { Err(Error::new(code::PUBLIC_URL_NEEDED, no_url.explanation())) } else { Ok(()) }
    }

    /// Notes the success of a statement that found the stream in the state `before`.
    pub(super) fn succeed(&mut self, text: &str, before: StreamState) {
        let stream = &mut *self.stream;
        // An ordinary stream is open or not just as its connection is.
        if stream.machine != StreamState::default()
            && (before.standing != Standing::Open || !stream.has_live_transaction())
        {
            let event = Event::Ran { verb: verb(text), is_open: stream.has_live_transaction() };
            stream.machine = before.step(stream.manner.dialect, event).0;
            if stream.machine.standing == Standing::Open {
                stream.machine.standing = Standing::Autocommit;
            }
        }
    }

    /// Deals with the failure of a statement that found the stream in the state `before`, and gives its answer.
    pub(super) fn fail(
        &mut self,
        text: &str,
        before: StreamState,
        failed: Failed,
    ) -> Result<StmtResult, Error> {
        let Failed { error, remains } = failed;
        // The rest of a transaction must not commit without a statement that the host failed.
        let remains = if remains == Remains::Whole && is_hosts(&error) { Remains::Lost } else { remains };
        let is_malformed = error.code.starts_with("SQL_") || error.code.starts_with("ARGS_");
        let verb = match verb(text) {
            Verb::Commit | Verb::Rollback if is_malformed => Verb::Write,
            verb => verb,
        };
        let event = match before.standing {
            // The client will never hear of it.
            Standing::Open if fiber::is_cancelled() => Event::Aborted,
            _ => Event::Failed { verb, remains },
        };
        let dialect = self.stream.manner.dialect;
        let (next, ruling) = before.step(dialect, event);
        let next = next.having_told(dialect, &error);
        // A function such as `optimize` can fail inside a transaction of its own.
        if next != before || next.standing != Standing::Open && self.stream.has_live_transaction() {
            self.stream.stand(next, &error.message);
        }
        if ruling == Ruling::Succeed { Ok(StmtResult::default()) } else { Err(error) }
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
