//! One pipeline or cursor, from taking a connection to giving it back.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_hrana::{
    Batch, BatchResult, CursorEntry, Error, Stmt, StmtResult, StreamRequest, StreamResponse, StreamResult,
    code,
};

use super::cursor::Cursor;
use super::room::Room;
use super::{Access, Stream, maybe_committed};
use crate::connection::Connection;
use crate::ffi::fiber::{self, Cancelled};
use crate::prefetch::Work;
use crate::sql::{self, Kind};
use crate::{SessionState, WriteLock};

pub(super) struct Request<'a> {
    pub stream: &'a mut Stream,
    pub work: Work<'a>,
    pub access: Access,
    /// The write lock, if the first statement has already waited for it.
    pub early_lock: Option<Result<Box<dyn WriteLock>, Error>>,
    pub room: Room,
    /// Where it has got to: the index in the pipeline, and in the batch there.
    pub index: u32,
    pub step: u32,
    /// Whether the request has so far left nothing that the client would need to hear about.
    is_refusable: bool,
}

impl<'a> Request<'a> {
    pub fn serve<T>(
        stream: &'a mut Stream,
        work: Work<'a>,
        access: Access,
        early_lock: Option<Result<Box<dyn WriteLock>, Error>>,
        respond: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if let Some(connection) = &stream.connection {
            connection.file().report = stream.report;
        }
        let before = stream.state.clone();
        let is_refusable = !before.in_transaction && !before.has_temp_objects;
        let room = Room::new(stream.database.budget().clone());
        let mut request = Self { stream, work, access, early_lock, room, index: 0, step: 0, is_refusable };
        let answer = respond(&mut request);
        let stream = request.stream;
        if answer.is_err() && is_refusable {
            stream.drop_connection();
            (stream.state, stream.aborted, stream.is_readonly_transaction) = (before, None, false);
        } else {
            if fiber::is_cancelled() && stream.has_live_transaction() {
                stream.abort("its request was cancelled");
            }
            stream.finish_request();
        }
        answer
    }

    pub fn pipeline(&mut self, requests: &[StreamRequest]) -> Result<Vec<StreamResult>, Error> {
        if self.access == Access::Resent && self.pipeline_may_write(requests) {
            return Err(maybe_committed());
        }
        let mut results = Vec::with_capacity(requests.len());
        for request in requests {
            (self.index, self.step) = (results.len() as u32, 0);
            let response = self.respond(request);
            self.check_refusal(&response)?;
            results.push(response.map_err(|error| self.room.fit(error)).into());
        }
        Ok(results)
    }

    fn respond(&mut self, request: &StreamRequest) -> Result<StreamResponse, Error> {
        Ok(match request {
            StreamRequest::Execute { stmt } => StreamResponse::Execute { result: self.execute(stmt, None)? },
            StreamRequest::Batch { batch } => StreamResponse::Batch { result: self.batch(batch)? },
            StreamRequest::Sequence { sql, sql_id } => {
                let stored = self.stored_text(sql, *sql_id)?;
                let discard = Stmt { want_rows: Some(false), ..Stmt::default() };
                for (place, sql) in (0..).zip(sql::statements(text(sql, &stored))) {
                    self.stream.lookout.reach(self.index, place);
                    self.run(sql, &discard, None)?;
                }
                StreamResponse::Sequence
            }
            StreamRequest::Describe { sql, sql_id } => {
                let stored = self.stored_text(sql, *sql_id)?;
                StreamResponse::Describe { result: self.describe(text(sql, &stored))? }
            }
            StreamRequest::StoreSql { sql_id, sql } => {
                self.stream.state.store_sql(*sql_id, sql)?;
                StreamResponse::StoreSql
            }
            StreamRequest::CloseSql { sql_id } => {
                self.stream.state.stored_sql.remove(sql_id);
                StreamResponse::CloseSql
            }
            StreamRequest::GetAutocommit => {
                StreamResponse::GetAutocommit { is_autocommit: self.stream.is_autocommit() }
            }
            StreamRequest::Close => {
                self.stream.is_closed = true;
                StreamResponse::Close
            }
        })
    }

    fn batch(&mut self, batch: &Batch) -> Result<BatchResult, Error> {
        let mut results = BatchResult::default();
        let mut succeeded = Vec::with_capacity(batch.steps.len());
        for step in &batch.steps {
            self.step = succeeded.len() as u32;
            let runs =
                step.condition.as_ref().is_none_or(|it| it.holds(&succeeded, self.stream.is_autocommit()));
            let (result, error) = match runs.then(|| self.execute(&step.stmt, None)) {
                Some(Ok(result)) => (Some(result), None),
                Some(Err(error)) if self.refuses(&error) => return Err(error),
                Some(Err(error)) => (None, Some(self.room.fit(error))),
                None => (None, None),
            };
            succeeded.push(runs.then_some(result.is_some()));
            results.step_results.push(result);
            results.step_errors.push(error);
        }
        Ok(results)
    }

    pub fn cursor(&mut self, batch: &Batch, mut cursor: Cursor<'_>) -> Result<Vec<CursorEntry>, Error> {
        let stored = &self.stream.state.stored_sql;
        if self.access == Access::Resent
            && batch.steps.iter().any(|step| may_write(&step.stmt.sql, step.stmt.sql_id, stored))
        {
            return Err(maybe_committed());
        }
        let mut succeeded = Vec::with_capacity(batch.steps.len());
        for (index, step) in batch.steps.iter().enumerate() {
            if step.condition.as_ref().is_some_and(|it| !it.holds(&succeeded, self.stream.is_autocommit())) {
                succeeded.push(None);
                continue;
            }
            (self.step, cursor.step) = (index as u32, index as u32);

            let result = self.execute(&step.stmt, Some(&mut cursor));
            self.is_refusable &= !cursor.has_sent;
            self.check_refusal(&result)?;
            succeeded.push(Some(result.is_ok()));
            let result = result.map_err(|error| self.room.fit(error));
            if cursor.end_step(result, self.room.hand_over(), self.stream.report().seen).is_err()
                || cursor.is_abandoned()
            {
                break;
            }
        }
        Ok(cursor.into_entries())
    }

    fn execute(&mut self, stmt: &Stmt, cursor: Option<&mut Cursor<'_>>) -> Result<StmtResult, Error> {
        let stored = self.stored_text(&stmt.sql, stmt.sql_id)?;
        self.stream.lookout.reach(self.index, self.step);
        self.run(text(&stmt.sql, &stored), stmt, cursor)
    }

    /// `None` if the text is given directly.
    fn stored_text(&self, sql: &Option<String>, sql_id: Option<i32>) -> Result<Option<Arc<str>>, Error> {
        match (sql, sql_id) {
            (Some(_), None) => Ok(None),
            (None, Some(id)) => match self.stream.state.stored_sql.get(&id) {
                Some(text) => Ok(Some(text.clone())),
                None => Err(Error::new(code::SQL_NOT_STORED, format!("no SQL text is stored under id {id}"))),
            },
            _ => Err(Error::new(code::PROTOCOL_ERROR, "exactly one of `sql` and `sql_id` must be given")),
        }
    }

    /// Whether this error should answer the whole request, which then stops.
    fn refuses(&self, error: &Error) -> bool {
        let touched_temp = |connection: &Connection| connection.hooks().policy.touched_temp.get();
        [code::OVERLOADED, code::UNAVAILABLE, code::OUTCOME_UNKNOWN, code::DAMAGED]
            .contains(&error.code.as_str())
            && self.is_refusable
            && self.stream.report().commits == 0
            && !self.stream.connection.as_ref().is_some_and(touched_temp)
    }

    fn check_refusal<T>(&self, result: &Result<T, Error>) -> Result<(), Error> {
        result.as_ref().err().filter(|error| self.refuses(error)).cloned().map_or(Ok(()), Err)
    }

    /// Goes by the text alone. What a write does this time says nothing about the first time: it may fail, or be
    /// skipped, just because it has already committed.
    fn pipeline_may_write(&self, requests: &[StreamRequest]) -> bool {
        let mut stored = self.stream.state.stored_sql.clone();
        requests.iter().any(|request| match request {
            StreamRequest::Execute { stmt } => may_write(&stmt.sql, stmt.sql_id, &stored),
            StreamRequest::Batch { batch } => {
                batch.steps.iter().any(|step| may_write(&step.stmt.sql, step.stmt.sql_id, &stored))
            }
            StreamRequest::Sequence { sql, sql_id } => may_write(sql, *sql_id, &stored),
            StreamRequest::StoreSql { sql_id, sql } => {
                stored.insert(*sql_id, sql.as_str().into());
                false
            }
            _ => false,
        })
    }
}

impl Stream {
    pub fn connect(&mut self, holds_lock: bool) -> Result<&mut Connection, Error> {
        if fiber::is_cancelled() {
            return Err(Cancelled.into());
        }
        if self.connection.is_none() {
            let mut connection = self.database.pool().take(holds_lock)?;
            connection.file().report = self.report;
            connection.file().lookout = Some(self.lookout.clone());
            connection.hooks().random.replace(self.lookout.random.clone());
            connection.adopt(&self.state)?;
            self.connection = Some(connection);
        }
        Ok(self.connection.as_mut().expect("it was just taken"))
    }

    /// Brings `state` up to date after a request, and gives the connection back unless the stream needs it.
    fn finish_request(&mut self) {
        if self.is_closed {
            self.roll_back();
        }
        self.report = self.report();
        if self.connection.as_mut().is_some_and(|connection| connection.record(&mut self.state).is_err()) {
            if self.has_live_transaction() {
                self.abort("its connection failed");
            }
            self.drop_connection();
        }
        if self.is_closed {
            (self.state, self.aborted, self.has_lost_temp_objects) = (SessionState::default(), None, false);
        }
        self.state.in_transaction = !self.is_autocommit();
        let is_needed = self.has_live_transaction() || self.state.has_temp_objects;
        if let Some(connection) = self.connection.take_if(|_| !is_needed) {
            self.database.pool().give_back(connection);
        }
    }
}

fn text<'a>(sql: &'a Option<String>, stored: &'a Option<Arc<str>>) -> &'a str {
    stored.as_deref().or(sql.as_deref()).unwrap_or_default()
}

fn may_write(sql: &Option<String>, sql_id: Option<i32>, stored: &BTreeMap<i32, Arc<str>>) -> bool {
    let stored = sql_id.and_then(|id| stored.get(&id).cloned());
    sql::statements(text(sql, &stored)).any(|statement| Kind::of(statement).may_write())
}
