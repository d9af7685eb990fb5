//! Keeps a request's `close` from rolling back a transaction that its client believes in.
//!
//! Many clients close their stream behind each statement or script, whatever it is. Their program would take a `BEGIN`
//! that succeeded for an open transaction, and its later writes would commit one by one.

use tidewell_hrana::{Error, Event, Stmt, StmtResult, StreamRequest, StreamResponse, StreamResult};
use tidewell_hrana::{Verb, code, refuse_to_close};
use tidewell_sql_text::{Work, verb};

use super::request::Request;

/// Where a request that closes its stream began the open transaction. No statement has failed since.
pub(super) struct Opening {
    index: usize,
    step: usize,
    /// Whether all its later statements were queries that asked for their rows, if it has any. Such a transaction is
    /// there to give them one snapshot, and has done so.
    has_only_queried: Option<bool>,
}

fn closed_at_once() -> Error {
    let message = "this transaction was rolled back at once, since its client closes the stream behind it. Use the \
        client's transaction() or batch(), or end the transaction in the same script. In Python and Rust, send BEGIN first";
    Error::new(code::SQL_INPUT_ERROR, message)
}

fn closed_in_transaction() -> Error {
    let message = "this transaction was rolled back, since its client closes the stream in the middle of it, as with a \
        statement that was prepared before BEGIN. Send ROLLBACK, and prepare the statement inside the transaction";
    Error::new(code::SQL_INPUT_ERROR, message)
}

impl Opening {
    /// Fails each statement of the transaction.
    fn retract(&self, results: &mut [StreamResult], mut error: impl FnMut() -> Error) {
        let mut first_step = self.step;
        for result in &mut results[self.index..] {
            match result {
                StreamResult::Ok { response: StreamResponse::Batch { result } } => {
                    let steps = result.step_results.iter_mut().zip(&mut result.step_errors).skip(first_step);
                    for (result, failure) in steps.filter(|(result, _)| result.is_some()) {
                        (*result, *failure) = (None, Some(error()));
                    }
                }
                StreamResult::Ok { response: StreamResponse::Execute { .. } | StreamResponse::Sequence } => {
                    *result = Err(error()).into();
                }
                _ => {}
            }
            first_step = 0;
        }
    }
}

impl Request<'_> {
    /// Follows what becomes of the transaction that the request arrived in, and of the last that it began.
    pub(super) fn note_outcome(
        &mut self,
        (text, stmt): (&str, &Stmt),
        was_open: bool,
        result: &Result<StmtResult, Error>,
    ) {
        let closes = matches!(self.work, Work::Pipeline([.., StreamRequest::Close]));
        if !closes || result.is_err() || !self.stream.has_live_transaction() {
            self.opening = None;
        } else if !was_open {
            let (index, step) = (self.index as usize, self.step as usize);
            self.opening = Some(Opening { index, step, has_only_queried: None });
        } else if let Some(Opening { has_only_queried: so_far @ (None | Some(true)), .. }) = &mut self.opening
        {
            // A PRAGMA that changes a setting writes nothing either, but has no rows to give.
            let is_query = verb(text) == Verb::Read && result.as_ref().is_ok_and(|it| !it.cols.is_empty());
            *so_far = Some(stmt.want_rows != Some(false) && is_query);
        }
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

    /// Tells the client of what its `close` rolls back. The stream of a request that
    /// [asks and closes](Self::asks_and_closes) stays open, if its client might carry on regardless.
    pub(super) fn check_closing(&mut self, results: &mut [StreamResult]) {
        if self.asks_and_closes()
            && self.stream.report().commits == 0
            && let Some(error) =
                self.setback.take().or(self.continues_transaction.then(closed_in_transaction))
        {
            refuse_to_close(results, &error);
            self.stream.is_closed = false;
            self.stream.abort(&error.message);
        } else if let Some(opening) = self.opening.take().filter(|it| it.has_only_queried != Some(true)) {
            opening.retract(results, || self.room.fit(closed_at_once()));
            if let [.., is_autocommit, close] = results
                && self.asks_and_closes()
                && !self.stream.is_single
            {
                // Python's `connection.executescript` hides this error, but keeps the baton.
                (*is_autocommit, *close) = (Err(closed_at_once()).into(), Err(closed_at_once()).into());
                self.stream.is_closed = false;
                self.stream.pass(Event::SavepointLost, "");
            }
        }
    }
}
