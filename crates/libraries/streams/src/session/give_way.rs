//! Keeps a lock holder that waits for many cold pages from locking other writers out.
//!
//! Work of which the client has been told nothing can be done again. So once it has held up other writers for a while, it
//! gives up the lock, and runs on only to fetch its pages. If it then tries to commit, it is rolled back and run again
//! under the lock, with the pages that it has kept. That work is a write that is its own transaction, a whole request
//! that has left no trace, or else the rest of a request from a transaction's [`Start`].

use std::time::Duration;

use tidewell_engine::Counts;
use tidewell_hrana::{Error, Stmt, StmtResult, StreamState};
use tidewell_sql_text::{self as sql, Kind, Place, SessionState};

use super::Stream;
use super::bill::Cpu;
use super::replay::{Setback, is_stale, rewind};
use super::request::Request;
use crate::cursor::Cursor;

/// The first run keeps only the pages that it reads after giving way, and the second keeps all. The third keeps the lock,
/// or it might never commit.
const RUNS_THAT_GIVE_WAY: u8 = 2;

type Outcome = Result<Result<StmtResult, Error>, Setback>;

/// All that a transaction can change in its request and stream, as it was before its first statement.
pub(super) struct Start {
    place: Place,
    /// How many of its runs have given way.
    runs: u8,
    state: SessionState,
    machine: StreamState,
    uncounted: Counts,
    cpu: Cpu,
    answer_bytes: usize,
    commit_marks: usize,
    continues_transaction: bool,
    setback: Option<Error>,
}

/// The `held_up` that work begins with, once so many of its runs have given way.
pub(super) fn held_up_after(runs: u8) -> Option<Duration> {
    (runs < RUNS_THAT_GIVE_WAY).then_some(Duration::ZERO)
}

impl Request<'_> {
    /// Due before each statement, which found its stream's `machine` so.
    pub(super) fn note_start(&mut self, text: &str, machine: StreamState) -> Result<(), Error> {
        if self.can_run_again() || self.stream.has_live_transaction() {
            return Ok(());
        }
        let place = self.stream.lookout.progress();
        let runs = self.start.take().filter(|start| start.place == place).map_or(0, |start| start.runs);
        let needs_one = |kind: Kind| {
            (kind.may_begin() || kind.may_write()) && !matches!(kind, Kind::Insert | Kind::UpdateOrDelete)
        };
        if !sql::statements(text).next().map(Kind::of).is_some_and(needs_one) || self.as_push().is_some() {
            return Ok(());
        }
        let stream = &mut *self.stream;
        stream.connection.iter_mut().try_for_each(|connection| connection.record(&mut stream.state))?;
        self.held_up = held_up_after(runs);
        self.start = Some(Start {
            place,
            runs,
            state: stream.state.clone(),
            machine,
            uncounted: stream.uncounted,
            cpu: stream.bill.cpu(),
            answer_bytes: self.room.used_bytes(),
            commit_marks: stream.commit_marks.len(),
            continues_transaction: self.continues_transaction,
            setback: self.setback.clone(),
        });
        Ok(())
    }

    /// Whether [`Self::go_back`] is due, whatever is left of the request.
    pub(super) fn must_go_back(&self) -> bool {
        self.must_run_again && self.start.is_some()
    }

    /// Undoes a transaction that has given way, once it has tried to commit or its answers are about to leave. Gives the
    /// place from which the caller must drop its results, and carry on.
    pub(super) fn go_back(&mut self, answers_leave: bool) -> Option<Place> {
        let stream = &mut *self.stream;
        let start =
            self.start.as_mut().filter(|_| self.must_run_again || answers_leave && stream.has_given_way())?;
        start.runs += 1;
        stream.bill.waive_since(start.cpu);
        (stream.state, stream.machine, stream.uncounted) =
            (start.state.clone(), start.machine, start.uncounted);
        if stream.connection.as_mut().is_some_and(|connection| rewind(connection, &start.state).is_err()) {
            stream.drop_connection();
        }
        stream.forget_transaction();
        stream.commit_marks.truncate(start.commit_marks);
        self.room.shrink_to(start.answer_bytes);
        (self.continues_transaction, self.setback) = (start.continues_transaction, start.setback.clone());
        (stream.is_closed, self.must_run_again, self.opening, self.foresight) = Default::default();
        Some(start.place)
    }

    /// The statement is left for the caller to end.
    pub(super) fn run_giving_way(
        &mut self,
        statement @ (_, kind, _): (&str, Kind, &Stmt),
        mut cursor: Option<&mut Cursor<'_>>,
    ) -> Outcome {
        let is_lone_write = matches!(kind, Kind::Insert | Kind::UpdateOrDelete)
            && self.stream.held().handle().is_autocommit();
        if !is_lone_write {
            let mut held_up = self.held_up.filter(|_| self.can_run_again() || self.start.is_some());
            let outcome = self.run_counting(statement, cursor, &mut held_up);
            self.held_up = held_up;
            self.must_run_again = self.missed_the_lock(&outcome);
            return outcome;
        }
        let mut runs = 0;
        loop {
            let (traces, cpu_before) = (self.stream.held().traces(), self.stream.bill.cpu());
            let outcome = self.run_counting(statement, cursor.as_deref_mut(), &mut held_up_after(runs));
            if runs == RUNS_THAT_GIVE_WAY || !self.missed_the_lock(&outcome) {
                return outcome;
            }
            let connection = self.stream.held();
            connection.end_statement();
            connection.restore(traces);
            self.stream.bill.waive_since(cpu_before);
            runs += 1;
        }
    }

    /// It may give way if `held_up` is present.
    fn run_counting(
        &mut self,
        statement: (&str, Kind, &Stmt),
        cursor: Option<&mut Cursor<'_>>,
        held_up: &mut Option<Duration>,
    ) -> Outcome {
        self.stream.held().file().held_up = *held_up;
        let outcome = self.run_until_done(statement, cursor);
        *held_up = self.stream.connection.as_ref().and_then(|connection| connection.file().held_up.take());
        outcome
    }

    fn missed_the_lock(&self, outcome: &Outcome) -> bool {
        self.stream.has_given_way() && matches!(outcome, Ok(Err(error)) if is_stale(error))
    }
}

impl Stream {
    /// Whether its transaction can no longer commit.
    pub(super) fn has_given_way(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.file().has_given_way)
    }
}
