//! The streams of one database that hold a connection between requests. All others live only in their batons.

mod carriers;
mod endings;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::{Origin, Position};
use tidewell_hrana::Standing;
use tidewell_net::Link;
use tidewell_node::metrics::{Counter, Gauge};
use tidewell_shares::Shares;
use tidewell_streams::Session;
use tidewell_wire::compute::{ComputeError, Sql, Token};
use tidewell_wire::names::READ_LEASE;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::carriers::{Carriers, Gateways};
use self::endings::Endings;
pub use self::endings::{Fate, Ticket};
use crate::bulk::Holding;
use crate::failure;
use crate::metrics::Metrics;

pub const TRANSACTION_IDLE_MAX: Duration = Duration::from_secs(60);
/// For one that holds the write lock while another writer waits.
pub const BLOCKING_IDLE_MAX: Duration = Duration::from_secs(10);
const STREAM_IDLE_MAX: Duration = Duration::from_secs(30 * 60);

const STREAMS_MAX: usize = 512;
const PROCESS_STREAMS_MAX: usize = 16_384;
/// A database that holds fewer gets another even when the process is at its limit.
const STREAMS_FEW: usize = 8;

/// For one database. A team may hold as many as remain free, and as many as one database may in any case.
fn streams_max(teams: Option<usize>, all: usize) -> usize {
    let has_room = match teams {
        Some(teams) => teams < STREAMS_MAX || teams + all < PROCESS_STREAMS_MAX,
        None => all < PROCESS_STREAMS_MAX,
    };
    if has_room { STREAMS_MAX } else { STREAMS_FEW }
}

pub const GATEWAY_LOST: &str = "a gateway that carried it was lost";

/// The stream that a request's commits count for.
#[derive(Clone, Copy)]
pub struct Lineage {
    /// From the request's baton.
    pub ticket: Ticket,
    /// That baton's position, if it led to no connection. Nothing then kept a second copy of the request from running.
    pub lost_at: Option<Position>,
    /// The request is a lone `COMMIT`, and has found its connection.
    pub commits_alone: bool,
}

impl Lineage {
    pub fn origin(&self) -> Origin {
        let Ticket { stream, sequence } = self.ticket;
        if self.commits_alone { Origin::LoneCommit { stream, sequence } } else { Origin::Stream(stream) }
    }
}

struct Held {
    sequence: u64,
    /// Absent while a request is running on it.
    parked: Option<(Session, Instant)>,
    /// Another request waits for the running one, which is a cursor or a lone `COMMIT`.
    awaited: bool,
    /// Its transaction has been rolled back since the last request.
    aborted: bool,
    /// It is to be dropped once its running request has ended.
    given_up: bool,
    /// The latest request's. The transaction doesn't outlive it.
    token: Token,
    /// A token that may write has used it, so no other may end it.
    writable: bool,
    carriers: Carriers,
    inherit_until: Instant,
    _counted: Option<tidewell_shares::Permit>,
}

/// The baton has been used before.
pub struct Replayed;

struct Table {
    held: FxHashMap<u64, Held>,
    endings: Endings,
    /// [`Streams::expire`] will run again without being asked.
    watched: bool,
}

/// What the streams of all databases share.
pub struct AllStreams {
    gateways: Gateways,
    /// Each team's streams that are held.
    shares: Shares,
    held_streams: Gauge,
    aborted_transactions: Counter,
}

impl AllStreams {
    pub fn new(metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self {
            gateways: Gateways::default(),
            shares: Shares::default(),
            held_streams: metrics.held_streams.clone(),
            aborted_transactions: metrics.aborted_transactions.clone(),
        })
    }
}

pub struct Streams {
    all: Arc<AllStreams>,
    /// Its team's.
    share: Option<tidewell_shares::Share>,
    table: Mutex<Table>,
    changed: Notify,
    needs_watching: Notify,
}

pub struct Census {
    pub taken_at: Instant,
    pub streams: usize,
    pub transactions: usize,
}

impl Streams {
    /// For a database that woke at `position`.
    pub fn new(all: Arc<AllStreams>, group: Option<tidewell_core::TeamId>, position: Position) -> Self {
        let table = Table { held: FxHashMap::default(), endings: Endings::new(position), watched: false };
        Self {
            share: group.map(|team| all.shares.of(team)),
            all,
            table: Mutex::new(table),
            changed: Notify::new(),
            needs_watching: Notify::new(),
        }
    }

    pub fn held(&self) -> Vec<u64> {
        self.table.lock().held.keys().copied().collect()
    }

    pub fn holds(&self, stream: u64) -> bool {
        self.table.lock().held.contains_key(&stream)
    }

    /// `None` if the stream isn't held.
    pub fn holding(&self, stream: u64) -> Option<Holding> {
        Some(match &self.table.lock().held.get(&stream)?.parked {
            Some((session, _)) if session.holds_write_lock() => Holding::WriteLock,
            _ => Holding::Connection,
        })
    }

    /// Takes a stream's session for one request, with the token of the one before, and moves it on to the next
    /// sequence. `None` if it is gone. Its transaction is aborted if a request may have been lost with a gateway.
    pub async fn resume(
        &self,
        ticket: Ticket,
        sql: &Sql,
        gateway: &Link,
    ) -> Result<Option<(Session, Token)>, Replayed> {
        let (mut session, suspects, token) = loop {
            let changed = {
                let held = &mut self.table.lock().held;
                let Some(held) = held.get_mut(&ticket.stream) else { return Ok(None) };
                if held.sequence != ticket.sequence {
                    return Err(Replayed);
                }
                if let Some((session, _)) = held.parked.take() {
                    let is_live = session.state().in_transaction() && !held.aborted;
                    let is_sound = held.carriers.is_only(gateway) && !gateway.is_closed();
                    let suspects = (is_live && !is_sound).then(|| held.carriers.clone());
                    held.carriers.add(gateway);
                    if !is_live {
                        held.carriers.forget_earlier();
                    }
                    (held.sequence, held.awaited, held.aborted) = (ticket.sequence + 1, false, false);
                    held.writable |= !sql.read_only;
                    break (session, suspects, std::mem::replace(&mut held.token, sql.token.clone()));
                }
                if !std::mem::replace(&mut held.awaited, true) {
                    self.changed.notify_waiters();
                }
                self.changed.notified()
            };
            changed.await;
        };
        if let Some(carriers) = suspects
            && (carriers.any_has_ended()
                || !Box::pin(carriers.others_answer(gateway, &self.all.gateways)).await)
        {
            session.abort(GATEWAY_LOST);
            self.all.aborted_transactions.inc();
        }
        Ok(Some((session, token)))
    }

    /// False once in a while, so that a transaction asks the log nodes again, and is aborted unless they confirm. On a
    /// primary that has been replaced unawares, it could otherwise outlast its token without end.
    pub fn may_inherit_confirmation(&self, stream: u64) -> bool {
        let (now, mut table) = (Instant::now(), self.table.lock());
        let Some(held) = table.held.get_mut(&stream) else { return false };
        let may = now < held.inherit_until;
        if !may {
            held.inherit_until = now + READ_LEASE;
        }
        may
    }

    /// Resolves once a request waits for the one that is running on the stream.
    pub async fn awaited(&self, stream: u64) {
        loop {
            let changed = self.changed.notified();
            if self.table.lock().held.get(&stream).is_some_and(|held| held.awaited) {
                return;
            }
            changed.await;
        }
    }

    /// Lists a new stream, as running.
    pub fn reserve(
        &self,
        ticket: Ticket,
        token: &Token,
        writable: bool,
        gateway: &Link,
    ) -> Result<(), ComputeError> {
        let mut table = self.table.lock();
        let teams = self.share.as_ref().map(|share| share.held());
        let max = streams_max(teams, self.all.held_streams.get() as usize);
        if table.held.len() >= max {
            let why =
                if max == STREAMS_MAX { "" } else { ", and its team has no room for more on its compute" };
            return Err(failure::overloaded(format_args!(
                "the database has {} streams with an open transaction or temporary objects{why}",
                table.held.len()
            )));
        }
        table.held.insert(
            ticket.stream,
            Held {
                sequence: ticket.sequence,
                parked: None,
                awaited: false,
                aborted: false,
                given_up: false,
                token: token.clone(),
                writable,
                carriers: Carriers::new(gateway),
                inherit_until: Instant::now() + READ_LEASE,
                _counted: self.share.as_ref().map(|share| share.count(1)),
            },
        );
        self.all.held_streams.inc();
        if !std::mem::replace(&mut table.watched, true) {
            self.needs_watching.notify_one();
        }
        Ok(())
    }

    /// Keeps a running stream's session for `ticket`, unless the stream was given up or discarded meanwhile.
    pub fn park(&self, ticket: Ticket, mut session: Session) {
        session.shed();
        let mut table = self.table.lock();
        let Some(held) = table.held.get_mut(&ticket.stream) else { return };
        if held.given_up {
            drop(table);
            return self.discard(ticket.stream);
        }
        (held.sequence, held.parked) = (ticket.sequence, Some((session, Instant::now())));
        if held.awaited {
            self.changed.notify_waiters();
        }
    }

    /// Call it under the write lock, before the record for `position` is queued. It refuses a request's first commit
    /// if another copy of that request has committed.
    pub fn note_commit(
        &self,
        lineage: Lineage,
        position: Position,
        is_first: bool,
    ) -> Result<(), ComputeError> {
        let (Lineage { ticket, lost_at, .. }, mut table) = (lineage, self.table.lock());
        if is_first && lost_at.is_some_and(|seen| table.endings.fate(ticket, seen) == Fate::Committing) {
            return Err(ComputeError::OutcomeUnknown);
        }
        table.endings.note_commit(ticket.stream, position);
        Ok(())
    }

    /// A lone `COMMIT` has succeeded under `ticket`, and stands once `position` is durable. Call it while the stream runs.
    pub fn note_lone_commit(&self, ticket: Ticket, position: Position) {
        self.table.lock().endings.note_lone_commit(ticket, position);
    }

    /// What was noted for `ticket`, once any request that runs under it has ended. The stream is dropped if it still waits
    /// for the baton of that request's answer, which its client never got. So a `COMMIT` that failed is rolled back.
    pub async fn lone_commit(&self, ticket: Ticket) -> Option<Position> {
        loop {
            let changed = {
                let mut table = self.table.lock();
                let noted = table.endings.lone_commit(ticket);
                match table.held.get_mut(&ticket.stream).filter(|held| held.sequence == ticket.sequence + 1) {
                    Some(running) if running.parked.is_none() => running.awaited = true,
                    Some(_) => {
                        let _held = self.remove(&mut table, ticket.stream);
                        table.endings.note_rollback(Ticket { sequence: ticket.sequence + 1, ..ticket });
                        drop(table);
                        return noted;
                    }
                    None => return noted,
                }
                self.changed.notified()
            };
            changed.await;
        }
    }

    /// `None` if the stream is gone. Otherwise the ticket and the token of its transaction, if it is parked in one.
    pub fn idle_transaction(&self, stream: u64) -> Option<Option<(Ticket, Token)>> {
        let table = self.table.lock();
        let held = table.held.get(&stream)?;
        let is_open = held.parked.as_ref().is_some_and(|(session, _)| session.standing() == Standing::Open);
        Some(is_open.then(|| (Ticket { stream, sequence: held.sequence }, held.token.clone())))
    }

    /// Rolls back the transaction that waits for `ticket`, unless its stream has moved on.
    pub fn abort_parked(&self, ticket: Ticket, reason: &str) {
        let Table { held, endings, .. } = &mut *self.table.lock();
        if let Some(held) = held.get_mut(&ticket.stream).filter(|held| held.sequence == ticket.sequence) {
            self.abort(held, ticket.stream, endings, reason);
        }
    }

    fn abort(&self, held: &mut Held, stream: u64, endings: &mut Endings, reason: &str) {
        if let Some((session, _)) =
            held.parked.as_mut().filter(|(it, _)| it.state().in_transaction() && !held.aborted)
        {
            session.abort(reason);
            held.aborted = true;
            endings.note_rollback(Ticket { stream, sequence: held.sequence });
            self.all.aborted_transactions.inc();
        }
    }

    /// Rolls back whatever is left of a stream whose baton no longer leads to it, and tells how its transaction ended.
    /// `seen` is that baton's position. A caller that may not write leaves a writer's stream alone.
    pub fn give_up(&self, ticket: Ticket, seen: Position, may_write: bool) -> Fate {
        let mut table = self.table.lock();
        if !may_write && table.held.get(&ticket.stream).is_some_and(|held| held.writable) {
            return Fate::Committing;
        }
        let running = table.held.get_mut(&ticket.stream).filter(|held| held.parked.is_none());
        if let Some(held) = running {
            held.given_up = true;
            return Fate::Committing;
        }
        let removed = self.remove(&mut table, ticket.stream);
        if let Some(Held { sequence, .. }) = removed {
            table.endings.note_rollback(Ticket { sequence, ..ticket });
        }
        let fate = table.endings.fate(ticket, seen);
        drop(table);
        fate
    }

    /// Forgets a stream, which rolls back its transaction.
    pub fn discard(&self, stream: u64) {
        let _held = self.remove(&mut self.table.lock(), stream);
    }

    /// The caller drops the stream, once it has let go of the table.
    fn remove(&self, table: &mut Table, stream: u64) -> Option<Held> {
        let held = table.held.remove(&stream)?;
        self.all.held_streams.dec();
        if held.awaited {
            self.changed.notify_waiters();
        }
        Some(held)
    }

    /// A stream whose request is running stays until that has ended, since it may yet commit.
    pub fn discard_all(&self) {
        let mut table = self.table.lock();
        let parked: Vec<_> = table.held.extract_if(|_, held| held.parked.is_some()).collect();
        table.held.values_mut().for_each(|running| running.given_up = true);
        drop(table);
        self.all.held_streams.dec_by(parked.len() as i64);
        self.changed.notify_waiters();
    }

    /// Rolls back the transactions that have sat idle for too long, or lost a gateway. If any stream is left, call it
    /// again soon; otherwise, after [`Streams::needs_watching`].
    pub fn expire(&self, writer_waits: bool) -> Census {
        let mut table = self.table.lock();
        let (before, mut transactions) = (table.held.len(), 0);
        let Table { held: streams, endings, .. } = &mut *table;
        streams.retain(|&stream, held| {
            let Some((session, since)) = &mut held.parked else { return true };
            if !session.state().in_transaction() || held.aborted {
                return since.elapsed() < STREAM_IDLE_MAX;
            }
            let (limit, blocking) = match writer_waits && session.holds_write_lock() {
                true => (BLOCKING_IDLE_MAX, " while another writer waited"),
                false => (TRANSACTION_IDLE_MAX, ""),
            };
            let reason = match held.carriers.any_has_ended() {
                true => Some(GATEWAY_LOST.to_owned()),
                false if let Some(reason) = session.take_cancellation() => Some(reason.to_owned()),
                false => (since.elapsed() >= limit)
                    .then(|| format!("it sat idle for {} s{blocking}", limit.as_secs())),
            };
            match reason {
                Some(reason) => self.abort(held, stream, endings, &reason),
                None => transactions += 1,
            }
            let has_connection = held.parked.as_ref().is_some_and(|(session, _)| session.holds_connection());
            // The baton is enough to keep it failed. While there is room, it stays to tell the reason.
            !held.aborted || has_connection || before <= STREAMS_FEW
        });
        self.all.held_streams.dec_by((before - table.held.len()) as i64);
        table.watched = !table.held.is_empty();
        Census { taken_at: Instant::now(), streams: table.held.len(), transactions }
    }

    pub async fn needs_watching(&self) {
        self.needs_watching.notified().await;
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        self.all.held_streams.dec_by(self.table.get_mut().held.len() as i64);
    }
}

#[test]
fn a_team_that_takes_every_stream_it_can_leaves_others_theirs() {
    let mut red = 0;
    for _database in 0..2000 {
        let before = red;
        while red - before < streams_max(Some(red), red) {
            red += 1;
        }
    }
    assert!((0..STREAMS_MAX).all(|blue| blue < streams_max(Some(blue), red + blue)));
    assert_eq!(streams_max(Some(PROCESS_STREAMS_MAX / 2), PROCESS_STREAMS_MAX / 2), STREAMS_FEW);
}
