//! Tells a push from other batches, runs it by [`tidewell_push`], and makes its answer.

mod other_forms;

use tidewell_engine::{Connection, Effects};
use tidewell_hrana::push::{Mark, Push, finds_no_mark, reader_of_mark};
use tidewell_hrana::{BatchResult, Error, Stmt, StmtResult, StreamState};
use tidewell_push::{Arrival, Steps, run_piece};
use tidewell_sql_text::Work;

use super::request::Request;

impl Steps for Request<'_> {
    fn connection(&mut self) -> &mut Connection {
        self.stream.held()
    }

    fn has_transaction(&self) -> bool {
        self.stream.has_live_transaction()
    }

    fn reach(&mut self, step: usize) {
        self.step = step as u32;
    }

    fn execute(&mut self, stmt: &Stmt) -> Result<StmtResult, Error> {
        self.execute(stmt, None)
    }
}

impl<'a> Request<'a> {
    pub(super) fn as_push(&self) -> Option<Push<'a>> {
        let Work::Pipeline(requests) = self.work else { return None };
        Push::of(requests).filter(|push| !push.begins || self.stream.is_autocommit())
    }

    /// Due after any other batch.
    ///
    /// A gateway looks in a database's namesakes for a client that has no mark. If there are none to look in, such a client
    /// is told the mark that comes before every change.
    pub(super) fn note_read_of_mark(&self, result: &mut BatchResult) {
        let Work::Pipeline(requests) = self.work else { return };
        let (Some(client), database) = (reader_of_mark(requests), &self.stream.database) else { return };
        if let [Some(read)] = &result.step_results[..]
            && let Some(mark) = read.rows.first().and_then(|row| Mark::of(row))
        {
            database.pushers().note_read(client, mark);
        } else if finds_no_mark(result) && !database.storage().may_have_namesakes() {
            let mut read = result.step_results.pop().flatten().unwrap_or_default();
            read.rows = vec![vec![0.into(), 0.into()]];
            *result = BatchResult { step_results: vec![Some(read)], step_errors: vec![None] };
        }
    }

    /// A step that needn't run succeeds.
    pub(super) fn push(&mut self, push: Push<'_>) -> Result<BatchResult, Error> {
        let count = push.steps.len();
        let (mut step_results, mut step_errors) =
            (vec![Some(StmtResult::default()); count], vec![None; count]);
        let (database, earlier) = (self.stream.database.clone(), self.stream.push.take());
        let arrival = Arrival { database: &database, pushers: database.pushers(), at: self.stream.arrival };
        let outcome =
            run_piece(self, &arrival, earlier, push, &mut step_results).map(|next| self.stream.push = next);
        if let Some(connection) = &mut self.stream.connection {
            connection.handle().watch_effects(None);
            connection.allow(Effects::TriggersAndActions);
        }
        if let Err(error) = outcome {
            if self.refuses(&error) {
                return Err(error);
            }
            // A client ignores the errors of some steps, but never that of the `COMMIT`.
            let (failed, error) = (self.step as usize, self.room.fit(error));
            step_results[failed..].fill(None);
            (step_errors[failed], step_errors[count - 1]) = (Some(error.clone()), Some(error));
        }
        if self.stream.push.is_none() {
            self.stream.stand(StreamState::default(), "");
            // A `close` that follows didn't end its transaction, and must not hide why it failed.
            self.opening = None;
        }
        step_results.extend(push.has_rollback.then_some(None));
        step_errors.extend(push.has_rollback.then_some(None));
        Ok(BatchResult { step_results, step_errors })
    }
}
