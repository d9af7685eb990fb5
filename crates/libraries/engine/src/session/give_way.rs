//! Keeps a lock holder that waits for many cold pages from locking other writers out.
//!
//! Work of which the client has been told nothing can be done again. So once it has held up other writers for a while, it
//! gives up the lock, and runs on only to fetch its pages. If it then tries to commit, it is rolled back and run again
//! under the lock, once. That work is a write that is its own transaction, or else a whole request that has left no trace.

use std::time::Duration;

use tidewell_hrana::{Error, Stmt, StmtResult};

use super::Stream;
use super::cursor::Cursor;
use super::replay::{Setback, is_stale};
use super::request::Request;
use crate::sql::Kind;

type Outcome = Result<Result<StmtResult, Error>, Setback>;

impl Request<'_> {
    /// The statement is left for the caller to end.
    pub(super) fn run_giving_way(
        &mut self,
        statement @ (_, kind, _): (&str, Kind, &Stmt),
        mut cursor: Option<&mut Cursor<'_>>,
    ) -> Outcome {
        let is_lone_write = matches!(kind, Kind::Insert | Kind::UpdateOrDelete)
            && self.stream.held().handle().is_autocommit();
        if !is_lone_write {
            let mut held_up = self.held_up.filter(|_| self.has_left_no_trace());
            let outcome = self.run_counting(statement, cursor, &mut held_up);
            self.held_up = held_up;
            self.must_run_again = self.missed_the_lock(&outcome);
            return outcome;
        }
        let traces = self.stream.held().traces();
        let outcome = self.run_counting(statement, cursor.as_deref_mut(), &mut Some(Duration::ZERO));
        if !self.missed_the_lock(&outcome) {
            return outcome;
        }
        let connection = self.stream.held();
        connection.end_statement();
        connection.restore(traces);
        self.run_until_done(statement, cursor)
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
