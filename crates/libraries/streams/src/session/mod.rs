//! One stream: the protocol's requests, run in order on one fiber for each call.
//!
//! A session borrows a connection when a request first needs one. It keeps it between requests only for a
//! transaction or temporary objects. All else is in its [`SessionState`].

mod bill;
mod budget;
mod closing;
mod database;
mod foresight;
mod forgotten;
mod give_way;
mod hiding;
mod line_up;
mod push;
mod replay;
mod request;
mod run;
mod standing;
mod statement;

use std::cell::OnceCell;
use std::convert::Infallible;
use std::future;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bill::Bill;
pub use database::Database;
pub use forgotten::ends_in_forgettable;
use line_up::Place;
use request::Request;
use tidewell_allocator::{prefetch, prefetch_to_write};
use tidewell_budget::fiber::{self, Rank};
use tidewell_core::Position;
use tidewell_core::activity::{RequestId, Spent};
use tidewell_engine::{Access, Connection, Counts, KeptPages, Lookout, Report, Tracker};
use tidewell_hrana::{
    Batch, CursorEntry, Error, Event, Manner, Standing, StreamRequest, StreamResult, StreamState, code,
};
use tidewell_lookahead::{Leaves, scout, scout_in_line};
use tidewell_sql_text::{self as sql, Kind, SessionState, Work};
use tokio::sync::mpsc;

use crate::cursor::{Cursor, CursorChunk};
use crate::room::Room;
use crate::transcript::Transcript;

const CANCELLED: &str = "a management call cancelled it";

/// Where in a request a commit was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitMark {
    /// The index in the pipeline. Zero for a cursor.
    pub request: u32,
    /// Zero outside a batch.
    pub step: u32,
    pub position: Position,
}

/// One stream. Dropping it rolls back its transaction, and so does dropping one of its futures.
pub struct Session {
    stream: Stream,
    cpu: Duration,
}

/// All of a session that its fiber works on.
struct Stream {
    database: Database,
    state: SessionState,
    connection: Option<Connection>,
    /// Never `Open`, which only the connection can tell.
    machine: StreamState,
    /// The failure that led to `machine`'s standing, if it is known.
    reason: String,
    manner: Manner,
    has_lost_temp_objects: bool,
    is_readonly_transaction: bool,
    /// Present while the open transaction could still be replayed, and may need to be.
    transcript: Option<Transcript>,
    /// Its place among overlapping transactions, if the database has any.
    place: Option<Place>,
    /// For the next connection of a request that runs again.
    kept: Option<Box<KeptPages>>,
    /// Present between the pieces of a push.
    push: Option<Box<tidewell_push::Pushing>>,
    /// When the running request came, by the clock of [`Pushers`].
    arrival: u64,
    is_closed: bool,
    /// The running request has one statement.
    is_single: bool,
    /// The running request has a `COMMIT`.
    may_commit: OnceCell<bool>,
    report: Report,
    commit_marks: Vec<CommitMark>,
    /// The last run of the last request, until the database's usage has it.
    uncounted: Counts,
    /// The part of that which the usage has all the same, for a [budget]'s sake.
    counted_early: Counts,
    bill: Bill,
    /// An earlier copy of the request may have been counted.
    is_repeat: bool,
    /// The last answer counts until the host has had time to write it out, and to count that.
    answer: Option<Room>,
    lookout: Arc<Lookout>,
    tracker: Tracker,
}

impl Session {
    pub(crate) fn new(database: Database, state: SessionState) -> Self {
        let lookout = Arc::<Lookout>::default();
        let stream = Stream {
            tracker: Tracker::new(database.monitor().clone(), lookout.clone()),
            machine: if state.in_transaction { Standing::Aborted } else { Standing::Autocommit }.into(),
            reason: String::new(),
            bill: Bill::new(database.budget().clone()),
            manner: Manner::default(),
            has_lost_temp_objects: state.has_temp_objects,
            database,
            state,
            connection: None,
            is_readonly_transaction: false,
            transcript: None,
            place: None,
            kept: None,
            push: None,
            arrival: 0,
            is_closed: false,
            is_single: false,
            may_commit: OnceCell::new(),
            report: Report::default(),
            commit_marks: Vec::new(),
            uncounted: Counts::default(),
            counted_early: Counts::default(),
            is_repeat: false,
            answer: None,
            lookout,
        };
        Self { stream, cpu: Duration::ZERO }
    }

    /// Gives a new session the stream's state in its baton, which a gateway may have changed since a compute wrote the
    /// session's. An open transaction has lost its connection.
    pub fn inherit(&mut self, state: StreamState) {
        let standing = if state.standing == Standing::Open { Standing::Aborted } else { state.standing };
        let is_undone = matches!(standing, Standing::Aborted | Standing::Ended);
        if std::mem::take(&mut self.stream.state.may_commit_temp_objects) && !is_undone {
            (self.stream.state.has_temp_objects, self.stream.has_lost_temp_objects) = (true, true);
        }
        self.stream.stand(StreamState { standing, ..state }, "");
    }

    /// Lets go of all that a session needn't hold while it waits. Its stored SQL is in its baton.
    pub fn shed(&mut self) {
        (self.stream.answer, self.stream.state.stored_sql) = Default::default();
    }

    /// Takes back what it has shed, from the state in its baton.
    pub fn recall(&mut self, state: SessionState) {
        self.stream.state.stored_sql = state.stored_sql;
    }

    /// Says what is known of the next request's client.
    pub fn expect(&mut self, manner: Manner) {
        self.stream.manner = manner;
    }

    pub fn standing(&self) -> Standing {
        self.stream.standing()
    }

    pub fn stream_state(&self) -> StreamState {
        self.stream.stream_state()
    }

    /// A commit of the last request has an unknown outcome.
    pub fn unsettle(&mut self) {
        self.stream.pass(Event::CommitDoubted, "");
    }

    /// Runs a validated pipeline's requests. An `Err` speaks for the whole request: nothing was committed, no
    /// transaction was open before or is now, and the stream's state is as it was.
    pub async fn pipeline(
        &mut self,
        requests: &[StreamRequest],
        access: Access,
    ) -> Result<Vec<StreamResult>, Error> {
        self.serve(Work::Pipeline(requests), access, |request| request.pipeline(requests)).await
    }

    /// Runs a validated batch. Once only queries are left, entries go to `chunks` each time that about 64 KiB have
    /// gathered. The last of them are returned. `Err` is as for `pipeline`, with nothing sent.
    pub async fn cursor(
        &mut self,
        batch: &Batch,
        access: Access,
        chunks: &mpsc::Sender<CursorChunk>,
    ) -> Result<Vec<CursorEntry>, Error> {
        self.serve(Work::Cursor(batch), access, |request| request.cursor(batch, Cursor::new(chunks))).await
    }

    async fn serve<T: Send>(
        &mut self,
        work: Work<'_>,
        access: Access,
        respond: impl Fn(&mut Request<'_>) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        // Another core may have made these.
        if let Work::Pipeline(requests) = work {
            prefetch(&requests[..requests.len().min(2)]);
        }
        prefetch_to_write::<Self>(self);
        prefetch_to_write(&*self.stream.lookout);
        (self.cpu, self.stream.report, self.stream.is_closed) = Default::default();
        self.count_usage();
        self.stream.bill.begin_request();
        self.stream.commit_marks.clear();
        self.stream.arrival = self.stream.database.pushers().now();
        self.stream.answer = None;
        if !self.stream.has_live_transaction() {
            let expects_transaction = self.stream.manner.expects_transaction;
            self.stream.machine = self.stream.step(Event::Request { expects_transaction }).0;
        }
        (self.stream.is_single, self.stream.may_commit) = (work.is_single(), OnceCell::new());
        self.stream.lookout.begin_request();
        // Writers queue before they have a fiber, so that they all use the same warm stack in turn.
        let is_fresh = self.stream.connection.is_none()
            && !matches!(self.stream.machine.standing, Standing::Aborted | Standing::Forfeited)
            && !self.stream.machine.awaits_begin();
        let first = work.first().filter(|_| is_fresh && access == Access::ReadWrite);
        let first = first.map(|sql| self.stream.kind_in(work, sql));
        let locks_first = first.is_some_and(Kind::needs_lock);
        if locks_first {
            self.stream.tracker.begin(work.first().unwrap_or_default(), Instant::now());
        }
        let rank = if self.stream.keeps_writers_waiting() { Rank::UrgentWriter } else { Rank::Writer };
        let Stream { database, lookout, state, .. } = &self.stream;
        let has_leaves = access == Access::ReadWrite
            && Leaves::are_worth_gathering(database)
            && Box::pin(database.leaves().gather(database, lookout, work, &state.stored_sql, rank)).await;
        let lines_up = first == Some(Kind::BeginConcurrent) || self.stream.database.claims().is_used();
        let place = match lines_up && access == Access::ReadWrite {
            true => Box::pin(self.stream.line_up(work, &mut self.cpu)).await,
            false => None,
        };
        let storage = self.stream.database.storage();
        let early_lock = if locks_first {
            let (database, stored_sql) = (&self.stream.database, &self.stream.state.stored_sql);
            let scouting = async {
                if !has_leaves {
                    Box::pin(scout_in_line(database, &self.stream.lookout, work, stored_sql)).await;
                }
                future::pending::<Infallible>().await
            };
            tokio::select! {
                biased;
                lock = self.stream.lookout.watch.lock(storage.lock()) => Some(lock),
                never = scouting => match never {},
            }
        } else {
            None
        };
        let Stream { database, lookout, state, .. } = &self.stream;
        let (database, lookout, stored_sql) = (database.clone(), lookout.clone(), state.stored_sql.clone());
        let scouting = async {
            // Boxed, so that a request that needs no scout doesn't carry its state.
            Box::pin(scout(&database, &lookout, work, &stored_sql)).await;
            future::pending::<Infallible>().await
        };
        let is_urgent = match &early_lock {
            Some(lock) => lock.as_ref().is_ok_and(|lock| lock.is_awaited()),
            None => self.stream.keeps_writers_waiting(),
        };
        if is_urgent && !locks_first {
            self.stream.tracker.add_blocking();
        }
        let rank = match is_urgent {
            true => Rank::UrgentWriter,
            false if locks_first || self.stream.holds_write_lock() => Rank::Writer,
            false => Rank::Reader,
        };
        let run = fiber::run_as(rank, database.budget(), &mut self.cpu, || {
            if place.is_some() {
                self.stream.place = place;
            }
            let answer = Request::serve(&mut self.stream, work, access, early_lock, respond);
            if self.stream.place.is_some() {
                self.stream.keep_place();
            }
            answer
        });
        let served = tokio::select! {
            biased;
            served = run => served,
            never = scouting => match never {},
        };
        let meter = database.budget().config.prefetch_meter.as_deref();
        lookout.usage.end_request(meter, database.storage().page_size().bytes());
        served.unwrap_or_else(|_| {
            self.abort("the compute had too many statements waiting");
            Err(Error::refusal(code::OVERLOADED, "the compute has too many statements waiting", 1000))
        })
    }

    /// Describes the last request, even if it failed or was dropped.
    pub fn report(&self) -> Report {
        Report { cpu: self.cpu, ..self.stream.report }
    }

    /// Adds the last request to its database's usage. The next request does so at the latest, or the session's end.
    pub fn count_usage(&mut self) {
        if self.stream.uncounted.requests > 0 {
            self.stream.database.count(self.stream.uncounted.beyond(self.stream.counted_early));
            (self.stream.uncounted, self.stream.counted_early) = Default::default();
        }
    }

    /// The last request is to count for nothing, since another run of it may.
    pub fn waive_usage(&mut self) {
        if !self.has_counted_early() {
            self.stream.bill.waive_request(self.cpu);
        }
        (self.stream.uncounted, self.stream.counted_early) = Default::default();
    }

    /// Whether the last request's rows could pass a budget, so that another run of it must count as a new request.
    pub fn has_counted_early(&self) -> bool {
        self.stream.counted_early != Counts::default()
    }

    /// The last request's commits, in order.
    pub fn commit_marks(&self) -> &[CommitMark] {
        &self.stream.commit_marks
    }

    /// The last request's commits may have been lost, and others may take their positions.
    pub fn doubt_commits(&mut self) {
        let own_commits = self.stream.state.own_commits.saturating_sub(self.stream.report.commits.into());
        self.stream.state.own_commits = own_commits;
        self.stream.connection.iter().for_each(|connection| connection.file().own_commits = own_commits);
    }

    pub fn state(&self) -> &SessionState {
        &self.stream.state
    }

    /// Whether the stream has a live transaction or temporary objects, which `state` can't carry.
    pub fn holds_connection(&self) -> bool {
        self.stream.connection.is_some()
    }

    pub fn holds_write_lock(&self) -> bool {
        self.stream.holds_write_lock()
    }

    /// The reason, if its transaction was cancelled while it had no statement running. It is given once.
    pub fn take_cancellation(&self) -> Option<&'static str> {
        self.stream.lookout.watch.take_cancellation().then_some(CANCELLED)
    }

    /// Names the next request, and starts its account. An earlier copy of one that `is_repeat` may have been counted.
    pub fn begin_request(&mut self, id: RequestId, is_repeat: bool) {
        self.stream.is_repeat = is_repeat;
        self.stream.tracker.begin_request(id);
    }

    /// The last request's account.
    pub fn spent(&self) -> Spent {
        self.stream.tracker.spent()
    }

    /// Charges the last request's wait for the log to its last statement.
    pub fn add_log_wait(&self, wait: Duration) {
        self.stream.tracker.add_log_wait(wait);
    }

    /// Whether the open transaction is bound to a snapshot.
    pub fn holds_snapshot(&self) -> bool {
        self.stream.connection.as_ref().is_some_and(|connection| !connection.file().is_unlocked())
    }

    /// The position that the open transaction reads, once that is settled.
    pub fn snapshot_position(&self) -> Option<Position> {
        let connection = self.stream.connection.as_ref().filter(|connection| connection.file().is_bound())?;
        Some(connection.file().snapshot().position())
    }

    /// Whether the last pipeline ended with `close`.
    pub fn is_closed(&self) -> bool {
        self.stream.is_closed
    }

    /// Rolls back the open transaction, if any. Statements then fail with `TRANSACTION_ABORTED` and `reason`
    /// until the client ends it.
    pub fn abort(&mut self, reason: &str) {
        if self.stream.has_live_transaction() {
            self.stream.abort(reason);
            if !self.stream.state.has_temp_objects {
                self.stream.drop_connection();
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.count_usage();
    }
}

impl Stream {
    fn holds_write_lock(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.file().holds_write_lock())
    }

    fn keeps_writers_waiting(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.file().keeps_writers_waiting())
    }

    fn has_live_transaction(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| !connection.handle().is_autocommit())
    }

    /// As the client must see it: an aborted transaction is still open.
    fn is_autocommit(&self) -> bool {
        !self.standing().in_transaction()
    }

    /// Whether the database's setting makes `text` a `BEGIN CONCURRENT`. A transaction sent whole needs no help.
    fn takes_for_concurrent(&self, text: &str, work: Work<'_>) -> bool {
        sql::is_plain_begin(text)
            && self.database.storage().has_concurrent_transactions()
            && !self.may_commit(work)
    }

    fn kind_in(&self, work: Work<'_>, text: &str) -> Kind {
        match Kind::of(text) {
            Kind::Begin | Kind::BeginWrite if self.takes_for_concurrent(text, work) => Kind::BeginConcurrent,
            kind => kind,
        }
    }

    fn may_commit(&self, work: Work<'_>) -> bool {
        *self.may_commit.get_or_init(|| work.has(&self.state.stored_sql, |kind| kind == Kind::Commit))
    }

    fn abort(&mut self, reason: &str) {
        self.pass(Event::Aborted, reason);
    }

    fn roll_back(&mut self) {
        self.lookout.watch.holds_lock.store(false, Relaxed);
        self.is_readonly_transaction = false;
        if self.connection.as_mut().is_some_and(|connection| !connection.roll_back()) {
            self.drop_connection();
        }
        self.forget_transaction();
    }

    fn drop_connection(&mut self) {
        self.forget_transaction();
        if let Some(connection) = self.connection.take() {
            self.has_lost_temp_objects |= self.state.has_temp_objects;
            self.report = connection.file().report;
        }
    }

    fn report(&self) -> Report {
        self.connection.as_ref().map_or(self.report, |connection| connection.file().report)
    }
}
