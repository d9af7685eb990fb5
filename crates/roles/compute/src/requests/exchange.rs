//! What pipelines and cursors share: finding a request's stream, holding its answer back, and the next baton.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewell_admission::{Pass, Standing as Entry};
use tidewell_core::Position;
use tidewell_engine::Access;
use tidewell_hrana::{Dialect, Error, Form, Manner, Standing, StreamRequest, StreamState, code};
use tidewell_log_client::End;
use tidewell_net::Link;
use tidewell_sql_text::{SessionState, guess};
use tidewell_streams::{CommitMark, Session};
use tidewell_wire::baton::{Baton, BatonKey};
use tidewell_wire::compute::{ComputeError, SqlOnce};
use tokio::time::timeout;

use super::arrival::Arrival;
use super::desk::Desk;
use super::lone_commit::LoneCommit;
use super::parts::{Demand, Outlet, Parts};
use super::repeats;
use super::resume::{Resumed, resume};
use crate::database::{Side, Visit};
use crate::failure;
use crate::permit::{self, Permit};
use crate::primary::DURABLE_WAIT_MAX;
use crate::spending::Stage;
use crate::streams::{GATEWAY_LOST, Lineage, Ticket};

enum Confirmation {
    NotAsked,
    Asked(BoxFuture<'static, Result<(), End>>),
    Given,
    /// The request began in a transaction that was confirmed for an earlier answer.
    Inherited,
}

/// One request on one stream. Dropping it drops the stream's connection, if the table was keeping one.
pub struct Exchange {
    pub visit: Visit,
    pub permit: Arc<Permit>,
    pub access: Access,
    /// The request's token may write.
    writable: bool,
    /// An earlier copy of the request went unanswered.
    is_resent: bool,
    is_translated: bool,
    dialect: Dialect,
    /// For the baton of this request's answer.
    pub ticket: Ticket,
    /// The stream is in the database's table, as running.
    listed: bool,
    /// What the transaction that was open when the request arrived had seen, if one was.
    transaction_at: Option<Position>,
    /// The request is a lone `COMMIT` of the live transaction that this ticket led to.
    commits_alone: Option<Ticket>,
    /// The request repeats a lone `COMMIT` that is durable, so its first statement succeeds without running.
    pub has_committed: bool,
    confirmation: Confirmation,
    gateway: Link,
}

/// A request's results can't all leave. Those up to `kept`, if any, may.
pub struct Cut {
    pub kept: Option<CommitMark>,
    pub failure: ComputeError,
}

impl Exchange {
    /// `likely_to_commit` is told whether a transaction is open.
    pub async fn begin(
        desk @ Desk { host, batons, .. }: &Desk,
        arrival: &Arrival,
        SqlOnce { sql, standpoint, is_translated }: &SqlOnce,
        gateway: Link,
        (baton, form): (Option<&str>, Form<'_>),
        likely_to_commit: impl FnOnce(bool) -> bool,
    ) -> Result<(Self, Box<Session>, Pass), ComputeError> {
        let context = &host.context;
        let baton = baton.map(|text| batons.open(text, sql.target.database)).transpose();
        let baton = baton.map_err(|error| failure::invalid(400, code::STREAM_EXPIRED, error))?;
        // Even `COMMIT`, `ROLLBACK` or a PRAGMA would decide what becomes of a writer's transaction.
        let outranked = baton.as_ref().filter(|baton| baton.writable && sql.read_only);
        if outranked.is_some_and(|baton| baton.held_by.is_some() || baton.state.standing == Standing::Open) {
            let why = "a read-only token can't continue a stream that a read-write token holds open";
            return Err(failure::invalid(403, "FORBIDDEN", why));
        }
        let manner = sql.manner.recognise(baton.as_ref().and_then(|baton| baton.dialect), Some(form));
        // A transaction that can't write has no half to commit.
        let can_write = !sql.read_only && !sql.target.replica;
        // One that began in a form which no driver uses may go on in any.
        let is_excused = !manner.dialect.forgets_its_baton()
            && baton.as_ref().is_some_and(|baton| baton.state.standing == Standing::Open);
        let manner = Manner { no_url: manner.no_url.filter(|_| can_write && !is_excused), ..manner };
        let held = baton.as_ref().filter(|baton| baton.held_by.as_ref() == Some(context.node.process()));
        let stage = match (baton.as_ref().is_some_and(Baton::in_transaction), form) {
            (false, _) => Stage::New,
            (true, Form::Pipeline([StreamRequest::Close])) => Stage::Closing,
            (true, _) => Stage::Begun,
        };
        let mut visit = host.visit(&sql.target, held.map(|baton| baton.stream), stage).await?;
        if let Some(bound) = standpoint.as_ref().filter(|_| !sql.resent) {
            repeats::require_within(&visit, bound)?;
        }
        visit.buffer(sql.body.len());
        let permit = Permit::new(sql.id, sql.token.clone(), visit.clone(), stage);
        permit.check_epoch().await?;
        if let Side::Replica(replica) = &visit.side {
            let position = sql.min_position.max(baton.as_ref().map(|baton| baton.position));
            Box::pin(replica.reach(position.unwrap_or_default())).await?;
            // Catching up may have brought a newer row.
            permit.check_epoch().await?;
        }

        // Its client can never end that transaction, and a proxy may have hidden its hang-up.
        let is_lost = baton.as_ref().is_none_or(|baton| baton.sequence == Baton::SPARE_SEQUENCE);
        if let Some(stream) = manner.mark.filter(|_| is_lost).and_then(|mark| mark.stream) {
            visit.streams.give_up(Ticket { stream, sequence: 0 }, Position::default(), !sql.read_only);
        }
        // To refuse a second copy would leave the outcome of the first unknown.
        let continues =
            sql.resent || baton.as_ref().is_some_and(|it| it.held_by.is_some() || it.in_transaction());
        let pass = arrival.admit(desk, &visit, if continues { Entry::Continues } else { Entry::Newcomer })?;
        let open = baton.as_ref().filter(|baton| can_write && baton.state.standing == Standing::Open);
        let lone_commit = match form {
            Form::Pipeline(requests) if open.is_some() => LoneCommit::of(requests),
            _ => None,
        };
        let Resumed { mut session, ticket, listed, committed_at } =
            resume(&visit, sql, baton.as_ref(), lone_commit, &gateway).await?;
        let commits_alone =
            (listed && lone_commit.is_some()).then(|| Ticket { sequence: ticket.sequence - 1, ..ticket });
        if baton.is_none() {
            session.inherit(StreamState::new(manner, form));
        }
        session.begin_request(sql.request, sql.resent);
        session.expect(manner);
        if listed && session.holds_write_lock() {
            pass.inherit_lock();
        }
        let was_in_transaction = session.state().in_transaction();
        if let Some(baton) = baton.as_ref().filter(|_| listed || was_in_transaction) {
            let ticket = Ticket { stream: baton.stream, sequence: baton.sequence };
            let lost_at = (!listed).then_some(baton.position);
            permit.commits_for(Lineage { ticket, lost_at, commits_alone: commits_alone.is_some() });
        }
        // Otherwise the first copy's records would name its stream, and not the request.
        let stands_alone = !was_in_transaction && baton.as_ref().is_none_or(|baton| baton.held_by.is_none());
        let may_write =
            || can_write && !matches!(form, Form::Pipeline(requests) if guess::leaves_nothing(requests));
        let may_be_second = match standpoint {
            Some(first) if sql.resent && stands_alone && may_write() => {
                !Box::pin(repeats::is_void(&visit, sql.id, first)).await?
            }
            _ => sql.resent,
        };
        let transaction_at =
            committed_at.or(baton.filter(|_| was_in_transaction).map(|baton| baton.position));
        let snapshot = session.snapshot_position().filter(|_| sql.target.replica);
        let confirmation = match visit.primary() {
            Some(_) if visit.is_confirmed => Confirmation::Given,
            Some(_) if session.holds_snapshot() && visit.streams.may_inherit_confirmation(ticket.stream) => {
                Confirmation::Inherited
            }
            Some(primary) if !likely_to_commit(was_in_transaction) => {
                Confirmation::Asked(primary.writer.confirm().boxed())
            }
            _ => Confirmation::NotAsked,
        };
        let access = match (sql.read_only || sql.target.replica, may_be_second) {
            (true, _) => Access::ReadOnly,
            (false, true) => Access::Resent,
            (false, false) => Access::ReadWrite,
        };
        let writable = !sql.read_only;
        let mut exchange = Self {
            visit,
            permit,
            access,
            writable,
            is_resent: sql.resent,
            is_translated: *is_translated,
            dialect: manner.dialect,
            ticket,
            listed,
            transaction_at,
            commits_alone,
            has_committed: committed_at.is_some(),
            confirmation,
            gateway,
        };
        if let Some((at, wanted)) = snapshot.zip(sql.min_position).filter(|(at, wanted)| at < wanted) {
            let why = format_args!("the open transaction reads position {at}, and can't move on to {wanted}");
            return Err(failure::unavailable(why));
        }
        if let Some(position) = committed_at {
            Box::pin(exchange.release(position, false)).await?;
        }
        Ok((exchange, session, pass))
    }

    /// Call it once the request's first statement has succeeded. A repeat of a lone `COMMIT` then succeeds too.
    pub fn note_success(&self, session: &Session) {
        if let Some(ticket) = self.commits_alone {
            let seen = session.report().seen.max(self.transaction_at.unwrap_or_default());
            self.visit.streams.note_lone_commit(ticket, seen);
        }
    }

    /// Waits until results that saw `seen` may leave. `committed` says that the request made a commit by then.
    pub async fn release(&mut self, seen: Position, committed: bool) -> Result<(), ComputeError> {
        let Self { visit, confirmation, .. } = self;
        if let Some(primary) = visit.primary() {
            let released = async {
                if !committed && matches!(confirmation, Confirmation::NotAsked | Confirmation::Inherited) {
                    *confirmation = Confirmation::Asked(primary.writer.confirm().boxed());
                }
                primary.answerable(seen).await?;
                match std::mem::replace(confirmation, Confirmation::Given) {
                    Confirmation::Asked(answer) if !committed => {
                        answer.await.map_err(|_| ComputeError::NotHere)
                    }
                    _ => Ok(()),
                }
            };
            let released = timeout(DURABLE_WAIT_MAX, released).await;
            let released =
                released.unwrap_or_else(|_| Err(failure::unavailable(primary.writer.waiting_for())));
            released.inspect_err(|_| *confirmation = Confirmation::NotAsked)?;
        }
        // Its statements may have failed only because the database was leaving, and would succeed elsewhere.
        if !committed && visit.claim().has_ended() { Err(ComputeError::NotHere) } else { Ok(()) }
    }

    /// Waits until the session's last request may be answered, and gives the position to report.
    pub async fn conclude(&mut self, session: &mut Session) -> Result<Position, Cut> {
        let report = session.report();
        if report.replays > 0 {
            let metrics = &self.visit.context().metrics;
            metrics.replays.inc_by(report.replays.into());
            metrics.conflicts.inc_by(report.conflicts.into());
        }
        // With no new snapshot or transaction, it shows nothing that the log nodes haven't vouched for.
        let is_covered = report.position.is_none() && !report.began_concurrent;
        if matches!(self.confirmation, Confirmation::Inherited) && is_covered {
            self.confirmation = Confirmation::Given;
        }
        let ran_at = std::time::Instant::now();
        let mut released = self.release(report.seen, report.commits > 0).await;
        session.add_log_wait(ran_at.elapsed());
        // Results that saw nothing after their last commit were allowed along with it.
        if released.is_ok() && session.commit_marks().last().is_none_or(|last| last.position < report.seen) {
            released = self.permit.allow_answer().await;
        }
        self.settle_usage(session, released.as_mut().err());
        let Err(failure) = released else {
            return Ok(report.position.or(self.transaction_at).unwrap_or_else(|| {
                match self.visit.primary() {
                    Some(primary) => primary.catch_up(),
                    None => self.visit.pages.versions().committed(),
                }
            }));
        };
        let durable = self.visit.primary().map(|primary| primary.catch_up()).unwrap_or_default();
        let marks = session.commit_marks();
        let undecided = marks.iter().find(|mark| mark.position > durable);
        // A script has one result for many commits, which stands only if they all do.
        let stands = |mark: &&CommitMark| {
            undecided.is_none_or(|first| (mark.request, mark.step) < (first.request, first.step))
        };
        let kept = marks.iter().rfind(stands).copied();
        let failure = if undecided.is_some() { ComputeError::OutcomeUnknown } else { failure };
        session.doubt_commits();
        session.abort("the database moved, or lost its log nodes");
        if failure == ComputeError::OutcomeUnknown {
            session.unsettle();
        }
        Err(Cut { kept, failure })
    }

    /// Counts the session's last request, unless another run of it may count.
    fn settle_usage(&self, session: &mut Session, failure: Option<&mut ComputeError>) {
        use ComputeError::{NotHere, StoreDown, Unavailable};
        let mut will_run_again = matches!(failure, Some(NotHere | StoreDown | Unavailable { .. }))
            && session.report().commits == 0;
        if let Some(failure) = failure.filter(|_| will_run_again && session.has_counted_early()) {
            (*failure, will_run_again) = (failure::not_to_repeat(failure.clone()), false);
        }
        if will_run_again || self.is_resent { session.waive_usage() } else { session.count_usage() }
    }

    /// The engine refused the whole request, and left the stream as it was.
    pub fn refuse(mut self, mut session: Box<Session>, error: Error) -> ComputeError {
        // Pages are read at the last commit that was noted, which may have left the history during an outage.
        self.visit.primary().inspect(|primary| _ = primary.catch_up());
        let mut failure = match failure::for_request(error) {
            ComputeError::Unavailable { .. } if self.visit.claim().has_ended() => ComputeError::NotHere,
            failure => failure,
        };
        self.settle_usage(&mut session, Some(&mut failure));
        if std::mem::take(&mut self.listed) {
            self.visit.streams.park(Ticket { sequence: self.ticket.sequence - 1, ..self.ticket }, *session);
        }
        failure
    }

    /// Counts an answer that leaves in one part.
    pub fn count_sent(&self, bytes: usize) {
        self.visit.claim().spending.count_sent(bytes, self.is_translated);
    }

    /// For an answer that may leave in many. `first` is the request's own call.
    pub fn outlet<'a>(&self, parts: &'a Parts, first: Demand) -> Outlet<'a> {
        parts.outlet(first, self.visit.clone(), self.is_translated)
    }

    pub fn gateway_lost(&self) -> impl Future<Output = ()> {
        self.gateway.closed()
    }

    /// Whether a hang-up leaves nothing of the stream here to keep. The gateway gives its transaction up.
    pub fn ends_with_its_client(&self) -> bool {
        !self.listed || self.transaction_at.is_some()
    }

    pub fn is_listed(&self) -> bool {
        self.listed
    }

    /// Puts the stream in the database's table, if it isn't there.
    pub fn list(&mut self) -> Result<(), ComputeError> {
        if !self.listed {
            self.visit.streams.reserve(self.ticket, self.permit.token(), self.writable, &self.gateway)?;
            permit::watch_parked(&self.visit, self.ticket.stream);
            self.listed = true;
        }
        Ok(())
    }

    /// Leaves the session in the table, where its stream is listed.
    pub fn park(&mut self, session: Session) {
        assert!(std::mem::take(&mut self.listed), "only a listed stream is parked");
        self.visit.streams.park(self.ticket, session);
    }

    /// Keeps what the stream needs until its next request, and gives that request's baton.
    pub fn hand_on(
        &mut self,
        batons: &BatonKey,
        mut session: Box<Session>,
        position: Position,
    ) -> Result<Option<String>, ComputeError> {
        // Its baton can't reach the client, so nothing but a time-out would end its transaction.
        if session.holds_connection() && self.gateway.is_closed() {
            session.abort(GATEWAY_LOST);
        }
        if session.holds_connection()
            && !session.is_closed()
            && let Err(full) = self.list()
        {
            if session.report().commits == 0 && self.transaction_at.is_none() {
                return Err(full);
            }
            session.abort(&full.to_string());
        }
        let held = self.listed && session.holds_connection() && !session.is_closed();
        let baton = (!session.is_closed())
            .then(|| self.baton(batons, session.state(), held, session.stream_state(), position));
        if held {
            self.park(*session);
        } else {
            self.unlist();
        }
        Ok(baton)
    }

    pub fn baton(
        &self,
        batons: &BatonKey,
        session: &SessionState,
        held: bool,
        state: StreamState,
        position: Position,
    ) -> String {
        let context = self.visit.context();
        batons.seal(&Baton {
            database: self.visit.claim().database(),
            stream: self.ticket.stream,
            sequence: self.ticket.sequence,
            position,
            held_by: held.then(|| context.node.process().clone()),
            state,
            dialect: Some(self.dialect),
            temporary: session.has_temp_objects(),
            writable: self.writable,
            session: session.encode().into(),
            has_untagged_session: false,
        })
    }

    pub fn unlist(&mut self) {
        if std::mem::take(&mut self.listed) {
            self.visit.streams.discard(self.ticket.stream);
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.unlist();
    }
}

/// Tells the running request's pass what the request leaves behind.
pub fn note_if_open(session: &Session) {
    if session.standing() == Standing::Open {
        tidewell_admission::leave_open(session.holds_write_lock());
    }
}

/// So that one database's readers can use many threads.
pub async fn leave_line_unless(is_writing: bool) {
    if !is_writing {
        tokio::task::yield_now().await;
    }
}
