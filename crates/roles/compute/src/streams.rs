//! The streams of one database that hold a connection between requests. All others live only in their batons.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_engine::Session;
use tidewell_hrana::code;
use tidewell_wire::compute::ComputeError;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::context::Context;
use crate::failure;

pub const TRANSACTION_IDLE_MAX: Duration = Duration::from_secs(60);
/// For one that holds the write lock while another writer waits.
pub const BLOCKING_IDLE_MAX: Duration = Duration::from_secs(10);
const STREAM_IDLE_MAX: Duration = Duration::from_secs(30 * 60);

const STREAMS_MAX: usize = 512;
const PROCESS_STREAMS_MAX: usize = 16_384;
/// A database that holds fewer gets another even when the process is at its limit.
const STREAMS_FEW: usize = 8;

/// Names a held stream, and the one baton that may continue it.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub stream: u64,
    pub sequence: u64,
}

struct Held {
    sequence: u64,
    /// Absent while a request is running on it.
    parked: Option<(Session, Instant)>,
    /// The next request waits for the running one, which can only be a cursor.
    awaited: bool,
    /// Its transaction has timed out since the last request.
    aborted: bool,
}

#[derive(Default)]
struct Table {
    held: FxHashMap<u64, Held>,
    /// [`Streams::expire`] will run again without being asked.
    watched: bool,
}

pub struct Streams {
    context: Arc<Context>,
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
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, table: Mutex::default(), changed: Notify::new(), needs_watching: Notify::new() }
    }

    pub fn holds(&self, stream: u64) -> bool {
        self.table.lock().held.contains_key(&stream)
    }

    /// Takes a stream's session for one request, and moves it on to the next sequence. `None` if it is gone.
    pub async fn resume(&self, ticket: Ticket) -> Result<Option<Session>, ComputeError> {
        loop {
            let changed = {
                let mut table = self.table.lock();
                let Some(held) = table.held.get_mut(&ticket.stream) else { return Ok(None) };
                if held.sequence != ticket.sequence {
                    return Err(failure::invalid(
                        400,
                        code::PROTOCOL_ERROR,
                        "the baton has already been used",
                    ));
                }
                if let Some((session, _)) = held.parked.take() {
                    (held.sequence, held.awaited, held.aborted) = (ticket.sequence + 1, false, false);
                    return Ok(Some(session));
                }
                if !std::mem::replace(&mut held.awaited, true) {
                    self.changed.notify_waiters();
                }
                self.changed.notified()
            };
            changed.await;
        }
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
    pub fn reserve(&self, ticket: Ticket) -> Result<(), ComputeError> {
        let mut table = self.table.lock();
        let spent = self.context.metrics.held_streams.get() as usize >= PROCESS_STREAMS_MAX;
        if table.held.len() >= if spent { STREAMS_FEW } else { STREAMS_MAX } {
            return Err(failure::overloaded(format_args!(
                "the database has {} streams with an open transaction or temporary objects",
                table.held.len()
            )));
        }
        table.held.insert(
            ticket.stream,
            Held { sequence: ticket.sequence, parked: None, awaited: false, aborted: false },
        );
        self.context.metrics.held_streams.inc();
        if !std::mem::replace(&mut table.watched, true) {
            self.needs_watching.notify_one();
        }
        Ok(())
    }

    /// Keeps a running stream's session for `ticket`, unless the stream was discarded meanwhile.
    pub fn park(&self, ticket: Ticket, session: Session) {
        if let Some(held) = self.table.lock().held.get_mut(&ticket.stream) {
            (held.sequence, held.parked) = (ticket.sequence, Some((session, Instant::now())));
            if held.awaited {
                self.changed.notify_waiters();
            }
        }
    }

    /// Forgets a stream, which rolls back its transaction.
    pub fn discard(&self, stream: u64) {
        let held = self.table.lock().held.remove(&stream);
        if let Some(held) = held {
            self.context.metrics.held_streams.dec();
            if held.awaited {
                self.changed.notify_waiters();
            }
        }
    }

    pub fn discard_all(&self) {
        let held = std::mem::take(&mut self.table.lock().held);
        self.context.metrics.held_streams.dec_by(held.len() as i64);
        self.changed.notify_waiters();
    }

    /// Rolls back the transactions that have sat idle for too long. If any stream is left, call it again soon;
    /// otherwise, after [`Streams::needs_watching`].
    pub fn expire(&self, writer_waits: bool) -> Census {
        let mut table = self.table.lock();
        let (before, mut transactions) = (table.held.len(), 0);
        table.held.retain(|_, held| {
            let Some((session, since)) = &mut held.parked else { return true };
            if !session.state().in_transaction() || held.aborted {
                return since.elapsed() < STREAM_IDLE_MAX;
            }
            let (limit, blocking) = match writer_waits && session.holds_write_lock() {
                true => (BLOCKING_IDLE_MAX, " while another writer waited"),
                false => (TRANSACTION_IDLE_MAX, ""),
            };
            held.aborted = since.elapsed() >= limit;
            if held.aborted {
                session.abort(&format!("it sat idle for {} s{blocking}", limit.as_secs()));
                self.context.metrics.aborted_transactions.inc();
            } else {
                transactions += 1;
            }
            // The baton is enough to keep it failed. While there is room, it stays to tell the reason.
            !held.aborted || session.holds_connection() || before <= STREAMS_FEW
        });
        self.context.metrics.held_streams.dec_by((before - table.held.len()) as i64);
        table.watched = !table.held.is_empty();
        Census { taken_at: Instant::now(), streams: table.held.len(), transactions }
    }

    pub async fn needs_watching(&self) {
        self.needs_watching.notified().await;
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        self.discard_all();
    }
}
