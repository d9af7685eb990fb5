//! One pipeline or cursor, from taking a connection to giving it back.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewell_allocator::prefetch;
use tidewell_budget::fiber::{self, Cancelled};
use tidewell_core::Position;
use tidewell_engine::{Access, Connection, Counts, Snapshot, WriteLock, is_hosts, maybe_committed, stale};
use tidewell_hrana::{
    Batch, BatchResult, CursorEntry, Error, Standing, Step, Stmt, StmtResult, StreamRequest, StreamResponse,
    StreamResult, StreamState, Value, code, is_script_in_a_batch,
};
use tidewell_sql_text::{self as sql, Kind, SessionState, Work};

use super::closing::Opening;
use super::foresight::Foresight;
use super::forgotten::Unused;
use super::give_way::{Start, held_up_after};
use super::{CommitMark, Stream};
use crate::cursor::{Cursor, Outcome};
use crate::room::Room;

/// A request that has run for less may finish on a database that has been stopped.
const STOPPED_TIME_MAX: Duration = Duration::from_secs(1);

pub(super) struct Request<'a> {
    pub stream: &'a mut Stream,
    pub work: Work<'a>,
    pub access: Access,
    /// The write lock, if the first statement has already waited for it.
    pub early_lock: Option<Result<Box<dyn WriteLock>, Error>>,
    pub room: Room,
    /// When its first statement began.
    pub began: Option<Instant>,
    /// The snapshot that all its statements read, outside a transaction that has one.
    pub pinned: Option<Arc<dyn Snapshot>>,
    /// Where it has got to: the index in the pipeline, and in the batch there.
    pub index: u32,
    pub step: u32,
    /// Whether the request has so far left nothing that the client would need to hear about.
    is_refusable: bool,
    /// While it may [give way](super::give_way), how long it has held up other writers.
    pub held_up: Option<Duration>,
    /// It has given way, and its answer so far is of no use.
    pub must_run_again: bool,
    /// Present if the running transaction can run again, though the whole request can't.
    pub start: Option<Start>,
    /// It arrived in a transaction, which none of its statements has succeeded in ending.
    pub continues_transaction: bool,
    /// The first failure in that transaction, unless it has committed nonetheless.
    pub setback: Option<Error>,
    pub opening: Option<Opening>,
    /// Its text begins a transaction that it doesn't end.
    pub leaves_open: OnceCell<bool>,
    /// The index and the step of each of its `BEGIN`s, once that has been asked.
    pub begins: Option<BTreeSet<(usize, usize)>>,
    /// Present once a transaction has looked ahead in it.
    pub foresight: Option<Foresight<'a>>,
    /// What would be [forgotten](super::forgotten) at its end, once that has been asked.
    pub unused: Option<Box<Unused>>,
    /// Why a temporary table was [refused](super::hiding). Its later statements would reach the real one, so they fail too.
    pub hiding: Option<Box<Error>>,
    /// The index of the last script or other part that may have committed a change to temporary objects.
    pub changed_temp_at: Option<u32>,
    /// What the running statement's last try has read and written.
    pub rows: Counts,
}

impl<'a> Request<'a> {
    pub fn serve<T>(
        stream: &'a mut Stream,
        work: Work<'a>,
        access: Access,
        mut early_lock: Option<Result<Box<dyn WriteLock>, Error>>,
        respond: impl Fn(&mut Request<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if let Some(connection) = &stream.connection {
            connection.file().report = stream.report;
        }
        let (before, machine) = (stream.state.clone(), stream.machine);
        let is_refusable = !before.in_transaction && !before.has_temp_objects;
        let mut runs = 0;
        let (answer, room) = loop {
            stream.uncounted = Counts { requests: 1, ..Counts::default() };
            let (room, cpu_before) = (Room::new(stream.database.budget().clone()), stream.bill.cpu());
            let mut request = Request {
                stream: &mut *stream,
                work,
                access,
                early_lock: early_lock.take(),
                room,
                began: None,
                pinned: None,
                index: 0,
                step: 0,
                is_refusable,
                held_up: held_up_after(runs),
                start: None,
                must_run_again: false,
                continues_transaction: before.in_transaction,
                setback: None,
                opening: None,
                leaves_open: OnceCell::new(),
                begins: None,
                foresight: None,
                unused: None,
                hiding: None,
                changed_temp_at: None,
                rows: Counts::default(),
            };
            let answer = respond(&mut request);
            let kept =
                request.stream.connection.as_ref().and_then(|connection| connection.file().kept.take());
            if !request.must_run_again && !request.stream.has_given_way() {
                break (answer, request.room);
            }
            assert!(is_refusable && stream.report().commits == 0, "a request that has left a trace gave way");
            stream.go_back_to(&before, machine);
            stream.bill.waive_since(cpu_before);
            stream.lookout.begin_request();
            (stream.kept, runs) = (kept, runs + 1);
        };
        (stream.answer, stream.kept) = (Some(room), None);
        if answer.is_err() && is_refusable {
            stream.go_back_to(&before, machine);
        } else {
            if fiber::is_cancelled() && stream.has_live_transaction() {
                stream.abort("its request was cancelled");
            }
            stream.end_unmarked_transaction();
            stream.finish_request();
        }
        answer
    }

    pub fn pipeline(&mut self, requests: &[StreamRequest]) -> Result<Vec<StreamResult>, Error> {
        if self.may_have_written() {
            return Err(maybe_committed());
        }
        self.refuse_other_forms()?;
        let mut results = Vec::with_capacity(requests.len());
        let (mut steps, mut earlier) = (0, None);
        while let Some(request) = requests.get(results.len()) {
            (self.index, self.step) = (results.len() as u32, 0);
            let response = self.respond(request, mem::take(&mut steps), earlier.take());
            if let Some((index, step)) = self.go_back(results.len() + 1 == requests.len()) {
                results.push(StreamResult::from(response));
                (steps, earlier) = (step, results.drain(index..).next());
                continue;
            }
            self.check_refusal(&response)?;
            results.push(response.map_err(|error| self.room.fit(error)).into());
        }
        self.check_closing(&mut results);
        Ok(results)
    }

    /// The first `steps` of a batch or a script have run already, with the `earlier` result.
    fn respond(
        &mut self,
        request: &StreamRequest,
        steps: usize,
        earlier: Option<StreamResult>,
    ) -> Result<StreamResponse, Error> {
        Ok(match request {
            StreamRequest::Execute { stmt } => StreamResponse::Execute { result: self.execute(stmt, None)? },
            StreamRequest::Batch { batch } => {
                let mut results = match earlier {
                    Some(StreamResult::Ok { response: StreamResponse::Batch { result } }) => result,
                    _ => BatchResult::default(),
                };
                results.step_results.truncate(steps);
                results.step_errors.truncate(steps);
                assert_eq!(results.step_results.len(), steps, "steps that have run would run again");
                StreamResponse::Batch { result: self.batch(batch, results)? }
            }
            StreamRequest::Sequence { sql, sql_id } => {
                let stored = self.stored_text(sql, *sql_id)?;
                self.script(text(sql, &stored), steps)?;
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
                // The clients that ask on their way out keep the answer for their next stream.
                let is_leaving = self.asks_and_closes()
                    && matches!(self.work, Work::Pipeline(all) if all.len() == self.index as usize + 2);
                StreamResponse::GetAutocommit { is_autocommit: is_leaving || self.stream.shows_autocommit() }
            }
            StreamRequest::Close => {
                self.stream.is_closed = true;
                StreamResponse::Close
            }
        })
    }

    /// A script has one result, which must speak for all that it has committed and seen.
    fn script(&mut self, script: &str, skipped: usize) -> Result<(), Error> {
        if self.stream.database.budget().is_stopped.load(Relaxed) && fiber::cpu_time_now() > STOPPED_TIME_MAX
        {
            // One with no statement would never be stopped otherwise.
            let refusal = Error::refusal(code::UNAVAILABLE, "the database is being suspended", 1000);
            if self.refuses(&refusal) {
                return Err(refusal);
            }
        }
        if let Some(why) = sql::failed_dump_refusal(script) {
            return Err(Error::new(code::SQL_INPUT_ERROR, why));
        }
        let discard = Stmt { want_rows: Some(false), ..Stmt::default() };
        let result = (0..).zip(sql::statements(script)).skip(skipped).try_for_each(|(place, sql)| {
            self.stream.lookout.reach(self.index, place);
            self.run(sql, &discard, None).map(drop).map_err(|error| (place, error))
        });
        let last = self.stream.commit_marks.last().copied().filter(|mark| mark.request == self.index);
        let seen = self.stream.report().seen;
        if last.is_some_and(|last| seen > last.position) {
            self.mark_commit(seen);
        }
        let has_committed = last.is_some() || self.leaves_temp_changed();
        result.map_err(|(place, error)| if has_committed { error.after_a_commit(place + 1) } else { error })
    }

    /// Whether the running script has changed temporary objects that a second run of it would find.
    fn leaves_temp_changed(&self) -> bool {
        self.changed_temp_at == Some(self.index)
            && !matches!(self.work, Work::Pipeline([.., StreamRequest::Close]))
    }

    /// The running step's result stands only once `position` is durable.
    pub fn mark_commit(&mut self, position: Position) {
        self.stream.commit_marks.push(CommitMark { request: self.index, step: self.step, position });
    }

    fn batch(&mut self, batch: &Batch, mut results: BatchResult) -> Result<BatchResult, Error> {
        if let Some(push) = self.as_push() {
            return self.push(push);
        }
        let mut succeeded = Vec::with_capacity(batch.steps.len());
        let earlier = results.step_results.iter().zip(&results.step_errors);
        succeeded.extend(
            earlier.map(|(result, error)| result.as_ref().map(|_| true).or(error.as_ref().map(|_| false))),
        );
        for step in &batch.steps[succeeded.len()..] {
            self.step = succeeded.len() as u32;
            prefetch_steps(&batch.steps[succeeded.len() + 1..]);
            let runs =
                step.condition.as_ref().is_none_or(|it| it.holds(&succeeded, self.stream.shows_autocommit()));
            let (result, error) = match runs.then(|| self.execute(&step.stmt, None)) {
                Some(Ok(result)) => (Some(result), None),
                Some(Err(_)) if self.must_go_back() => break,
                Some(Err(error)) if self.refuses(&error) => return Err(error),
                Some(Err(error)) if self.is_script_that_has_committed() => {
                    (None, Some(self.room.fit(error.after_a_commit(self.step + 1))))
                }
                Some(Err(error)) => (None, Some(self.room.fit(error))),
                None => (None, None),
            };
            succeeded.push(runs.then_some(result.is_some()));
            results.step_results.push(result);
            results.step_errors.push(error);
        }
        self.note_read_of_mark(&mut results);
        Ok(results)
    }

    fn is_script_that_has_committed(&self) -> bool {
        self.index == 0
            && (self.stream.report().commits > 0 || self.leaves_temp_changed())
            && matches!(self.work, Work::Pipeline(requests) if is_script_in_a_batch(requests))
    }

    pub fn cursor(&mut self, batch: &Batch, mut cursor: Cursor<'_>) -> Result<Vec<CursorEntry>, Error> {
        if self.may_have_written() {
            return Err(maybe_committed());
        }
        self.refuse_other_forms()?;
        let queries_from = self.last_queries(batch)?;
        let mut succeeded = Vec::with_capacity(batch.steps.len());
        loop {
            if let Some((_, steps)) = self.go_back(succeeded.len() == queries_from) {
                succeeded.truncate(steps);
                cursor.truncate(steps);
            }
            let index = succeeded.len();
            let Some(step) = batch.steps.get(index) else { break };
            if index == queries_from {
                // What leaves from here on can't be taken back.
                self.held_up = None;
                if self.stream.has_given_way() {
                    return Err(stale());
                }
                // Nobody need wait for its reader.
                if !self.stream.has_live_transaction() {
                    self.stream.give_up_place();
                }
                cursor.start_streaming(self.stream.record_state());
                // A cursor's baton leaves first, with a position that no later replica may show less than.
                let is_pinned = self.access == Access::ReadOnly && index + 1 < batch.steps.len();
                self.pinned = is_pinned.then(|| self.stream.database.storage().snapshot().ok()).flatten();
            }
            if step.condition.as_ref().is_some_and(|it| !it.holds(&succeeded, self.stream.shows_autocommit()))
            {
                succeeded.push(None);
                continue;
            }
            (self.step, cursor.step) = (index as u32, index as u32);

            let result = self.execute(&step.stmt, Some(&mut cursor).filter(|it| it.streams));
            if self.must_go_back() {
                continue;
            }
            self.is_refusable &= !cursor.has_sent;
            self.check_refusal(&result)?;
            succeeded.push(Some(result.is_ok()));
            let result = result.map_err(|error| self.room.fit(error));
            if cursor.end_step(result, &mut self.room, self.stream.report().seen).is_err()
                || cursor.is_abandoned()
            {
                break;
            }
        }
        Ok(cursor.into_entries())
    }

    /// The step from which a batch holds only queries.
    fn last_queries(&self, batch: &Batch) -> Result<usize, Error> {
        for (index, stmt) in batch.steps.iter().map(|step| &step.stmt).enumerate().rev() {
            fiber::share_thread()?;
            let stored = self.stored_text(&stmt.sql, stmt.sql_id).unwrap_or_default();
            if sql::statements(text(&stmt.sql, &stored))
                .next()
                .is_some_and(|sql| Kind::of(sql) != Kind::Query)
            {
                return Ok(index + 1);
            }
        }
        Ok(0)
    }

    pub fn execute(&mut self, stmt: &Stmt, cursor: Option<&mut Cursor<'_>>) -> Result<StmtResult, Error> {
        let stored = self.stored_text(&stmt.sql, stmt.sql_id)?;
        self.stream.lookout.reach(self.index, self.step);
        self.run(text(&stmt.sql, &stored), stmt, cursor)
    }

    /// `None` if the text is given directly.
    fn stored_text(&self, sql: &Option<String>, sql_id: Option<i32>) -> Result<Option<Arc<str>>, Error> {
        match (sql, sql_id) {
            (Some(_), None) => Ok(None),
            (None, Some(id)) => match self.stream.state.stored_sql.get(&id) {
                // Naming a text costs the client nothing, however long it takes to read.
                Some(text) => Ok(fiber::share_thread().map(|()| Some(text.clone()))?),
                None => Err(Error::new(code::SQL_NOT_STORED, format!("no SQL text is stored under id {id}"))),
            },
            _ => Err(Error::new(code::PROTOCOL_ERROR, "exactly one of `sql` and `sql_id` must be given")),
        }
    }

    /// Whether this error should answer the whole request, which then stops.
    pub fn refuses(&self, error: &Error) -> bool {
        // A statement that the stream's standing rules out is no failure of the host's.
        let is_ruled_out = error.code == code::OUTCOME_UNKNOWN
            && matches!(self.stream.machine.standing, Standing::Unsettled | Standing::Orphaned);
        self.must_run_again || is_hosts(error) && !is_ruled_out && self.has_left_no_trace()
    }

    /// Whether the stream could still be left as if the request had never come.
    pub fn has_left_no_trace(&self) -> bool {
        self.can_run_again() && !self.stream.has_touched_temp()
    }

    /// Whether closing its connection would undo all of it.
    pub fn can_run_again(&self) -> bool {
        self.is_refusable && self.stream.report().commits == 0
    }

    fn check_refusal<T>(&self, result: &Result<T, Error>) -> Result<(), Error> {
        result.as_ref().err().filter(|error| self.refuses(error)).cloned().map_or(Ok(()), Err)
    }

    /// Goes by the text alone. What a write does this time says nothing about the first time: it may fail, or be
    /// skipped, just because it has already committed.
    fn may_have_written(&self) -> bool {
        self.access == Access::Resent && self.work.has(&self.stream.state.stored_sql, |kind| kind.may_write())
    }
}

impl Stream {
    /// Undoes a request that arrived with no transaction or temporary object, and has committed nothing.
    fn go_back_to(&mut self, state: &SessionState, machine: StreamState) {
        (self.state, self.machine) = (state.clone(), machine);
        (self.is_readonly_transaction, self.is_closed) = (false, false);
        self.drop_connection();
    }

    pub fn has_touched_temp(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.hooks().policy.touched_temp.get())
    }

    pub fn connect(&mut self, holds_lock: bool) -> Result<&mut Connection, Error> {
        if fiber::is_cancelled() {
            return Err(Cancelled.into());
        }
        if self.connection.is_none() {
            let mut connection = self.database.pool().take(holds_lock)?;
            connection.file().report = self.report;
            connection.file().kept = self.kept.take();
            connection.file().lookout = Some(self.lookout.clone());
            connection.hooks().random.replace(self.lookout.random.clone());
            connection.adopt(&self.state)?;
            self.connection = Some(connection);
        }
        Ok(self.connection.as_mut().expect("it was just taken"))
    }

    /// Brings `state` up to date.
    fn record_state(&mut self) -> Outcome {
        if self.connection.as_mut().is_some_and(|connection| connection.record(&mut self.state).is_err()) {
            if self.has_live_transaction() {
                self.abort("its connection failed");
            }
            self.drop_connection();
        }
        let holds_write_lock = self.holds_write_lock();
        self.state.in_transaction = !self.is_autocommit();
        self.state.may_commit_temp_objects = self.has_live_transaction() && self.has_touched_temp();
        let needs_connection =
            self.has_live_transaction() || self.state.has_temp_objects && self.connection.is_some();
        Outcome {
            state: self.state.clone(),
            stream_state: self.stream_state(),
            needs_connection,
            holds_write_lock,
        }
    }

    /// Gives the connection back after a request, unless the stream needs it.
    fn finish_request(&mut self) {
        if self.is_closed {
            self.roll_back();
        }
        if let Some(connection) = &self.connection
            && connection.file().give_up_unused_lock()
        {
            self.lookout.watch.holds_lock.store(false, Relaxed);
        }
        self.report = self.report();
        let is_needed = self.record_state().needs_connection && !self.is_closed;
        if self.is_closed {
            (self.state, self.machine, self.has_lost_temp_objects) = Default::default();
        }
        if let Some(connection) = self.connection.take_if(|_| !is_needed) {
            self.database.pool().give_back(connection);
        }
    }
}

/// The pages that a long batch writes push its parsed steps out of the processor's cache.
fn prefetch_steps(next: &[Step]) {
    /// The processor fetches the rest by itself.
    const TEXT_BYTES: usize = 512;
    let [first, second, third, ..] = next else { return };
    let texts = first
        .stmt
        .args
        .iter()
        .filter_map(|it| if let Value::Text(text) = it { Some(text.as_bytes()) } else { None });
    for text in texts.chain(first.stmt.sql.as_deref().map(str::as_bytes)) {
        prefetch(&text[..text.len().min(TEXT_BYTES)]);
    }
    prefetch(&second.stmt.args[..]);
    prefetch(third);
}

fn text<'a>(sql: &'a Option<String>, stored: &'a Option<Arc<str>>) -> &'a str {
    stored.as_deref().or(sql.as_deref()).unwrap_or_default()
}
