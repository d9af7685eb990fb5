//! Decides which read of the store goes next, for the whole process.
//!
//! Reads go at once while their lane has room in the [`window`] of bytes in flight. Beyond that they wait, and take turns by
//! bytes at three levels: teams, then the classes of one team's reads, then its databases. So a team's backlog delays only
//! that team. A read leaves the queue when its caller's deadline drops its [`Ticket`].
//!
//! A team counts each other team's awaited bytes only up to its own. So one that asks for little isn't held up by a few
//! that fill the window, and keeps its hedges.
//! While the store throttles, only a few reads stand in the client's line, and the rest wait their turns here.
//!
//! A [`gauge`] measures the link, and [`thrift`] says from that when bytes are worth saving.
//!
//! It refuses nothing. Gateways ask what room the queue has, and hold back the wakes that wouldn't fit.

mod fair_queue;
mod gauge;
#[cfg(test)]
mod tests;
mod thrift;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, ReadClass, TeamId};
use tidewell_store_client as client;
use tokio::sync::oneshot;

use self::fair_queue::{FairQueue, Flow, Line, Number};
use self::gauge::Gauge;
pub use self::window::Request;
use self::window::{Lane, Window};
use crate::Share;
use crate::budget::Budget;

/// A connection's buffers, which also keeps a flood of tiny reads to a few thousand connections.
const TRANSFER_OVERHEAD_BYTES: u64 = 32 << 10;
/// What a new wake is taken to need, beside its team's reads that are waiting already.
const WAKE_BYTES: u64 = 256 << 10;
/// A wake may queue for this many round trips, which keeps the window full between two of a gateway's questions.
const QUEUE_WINDOWS: u64 = 2;
/// The same two, for a store that limits requests and not bytes.
const WAKE_READS: u64 = 3;
const THROTTLED_QUEUE_TIME: Duration = Duration::from_millis(500);
/// What the client's line is given to go on with, until another read ends.
const LINE_TIME: Duration = Duration::from_millis(50);
const BACKLOG_READS_MIN: u64 = 32;
/// A team with more reads than this waiting has asked for over a window of groups beyond those in flight.
const FLOOD_READS: u64 = 256;

impl Flow for TeamId {}

impl Flow for DatabaseId {}

impl Flow for ReadClass {
    /// No class starves another of its lane.
    fn price(self) -> u64 {
        match self {
            Self::LockHolder => 1,
            Self::Demand => 4,
            Self::Prefetch => 16,
            Self::Background | Self::Speculative => 64,
        }
    }
}

/// What the scheduler has in hand.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub window_bytes: u64,
    pub in_flight_bytes: u64,
    pub waiting: usize,
}

/// The flag says whether enough reads wait for any team's to be a flood.
pub struct Scheduler(Mutex<State>, AtomicBool);

type Queue = FairQueue<TeamId, FairQueue<ReadClass, FairQueue<DatabaseId, VecDeque<Number>>>>;

struct State {
    window: Window,
    gauge: Gauge,
    line: Box<dyn Fn() -> Option<client::Line> + Send>,
    /// The part of the process's memory that the bytes in flight will take.
    memory: Share,
    /// By lane.
    queues: [Queue; Lane::ALL.len()],
    waiting: BTreeMap<Number, (Request, Lane, oneshot::Sender<()>)>,
    /// In flight.
    awaited_bytes: BTreeMap<TeamId, u64>,
    /// Without speculative reads.
    waiting_by_tenant: BTreeMap<TeamId, u64>,
    /// The bytes of each database's prefetches that are waiting.
    prefetches: BTreeMap<DatabaseId, u64>,
    /// The same for its large prefetches, whether they are waiting or in flight.
    groups_ahead: BTreeMap<DatabaseId, u64>,
    last_number: Number,
    /// The waiting bytes that statements are blocked on.
    blocked_bytes: BTreeMap<TeamId, u64>,
    /// How many reads those are, and how many others wait that aren't speculative.
    blocked_reads: u64,
    unawaited_reads: u64,
}

/// A place in the queue, which becomes room in the window. Dropping it gives up either.
pub struct Ticket {
    pub request: Request,
    pub joined: Instant,
    scheduler: Arc<Scheduler>,
    number: Number,
    bytes: u64,
    lane: Lane,
    has_queued: bool,
    call: Option<oneshot::Receiver<()>>,
}

impl Scheduler {
    pub fn new(budget: &Arc<Budget>, line: impl Fn() -> Option<client::Line> + Send + 'static) -> Arc<Self> {
        Arc::new(Self(
            Mutex::new(State {
                window: Window::new(budget.transfer_bytes_max()),
                gauge: Gauge::default(),
                line: Box::new(line),
                memory: budget.share(),
                queues: Default::default(),
                waiting: BTreeMap::new(),
                awaited_bytes: BTreeMap::new(),
                waiting_by_tenant: BTreeMap::new(),
                prefetches: BTreeMap::new(),
                groups_ahead: BTreeMap::new(),
                last_number: 0,
                blocked_bytes: BTreeMap::new(),
                blocked_reads: 0,
                unawaited_reads: 0,
            }),
            false.into(),
        ))
    }

    pub fn join(self: &Arc<Self>, request: Request) -> Ticket {
        let bytes = request.bytes + TRANSFER_OVERHEAD_BYTES;
        let (number, lane, call) = self.update(|state| {
            state.last_number += 1;
            if request.is_large_prefetch() {
                *state.groups_ahead.entry(request.database).or_default() += request.bytes;
            }
            let (lane, counted) = (state.lane_of(request), Request { bytes, ..request });
            if state.may_begin(counted, lane) {
                state.begin(counted, lane);
                return (state.last_number, lane, None);
            }
            let (caller, call) = oneshot::channel();
            state.enter(state.last_number, counted, lane, caller);
            (state.last_number, lane, Some(call))
        });
        let (joined, has_queued) = (Instant::now(), call.is_some());
        Ticket { request, joined, scheduler: self.clone(), number, bytes, lane, has_queued, call }
    }

    /// How many more wakes would get their pages in good time: in all, and for each of these tenants.
    pub fn room_for_wakes(&self, tenants: impl Iterator<Item = TeamId>) -> (u64, Vec<u64>) {
        let state = self.0.lock();
        let bytes = room_in(QUEUE_WINDOWS * state.window.bytes(), &state.blocked_bytes);
        let reads = (state.line)()
            .map(|line| room_in(reads_within(line, THROTTLED_QUEUE_TIME), &state.waiting_by_tenant));
        let room = |tenant| {
            (bytes(tenant) / WAKE_BYTES).min(reads.as_ref().map_or(u64::MAX, |it| it(tenant) / WAKE_READS))
        };
        (room(None), tenants.map(Some).map(room).collect())
    }

    /// Whether a prefetch of this size would start at once, and delay nothing.
    pub fn has_room_ahead(&self, bytes: u64) -> bool {
        let state = self.0.lock();
        state.window.stays_calm_with(bytes) && !state.window.is_throttled()
    }

    pub fn is_flooded_by(&self, tenant: TeamId) -> bool {
        self.1.load(Relaxed)
            && self.0.lock().waiting_by_tenant.get(&tenant).is_some_and(|&reads| reads > FLOOD_READS)
    }

    pub fn spare_bytes(&self) -> u64 {
        self.0.lock().window.spare_bytes()
    }

    pub fn load(&self) -> Load {
        let state = self.0.lock();
        Load {
            window_bytes: state.window.bytes(),
            in_flight_bytes: state.window.in_flight_bytes(),
            waiting: state.waiting.len(),
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.0.lock();
        let result = change(state);
        state.window.fit_memory(state.memory.room_for_transfers());
        // More of a backlog of prefetches in flight would only stand ahead of others' wakes.
        state.window.may_stretch =
            state.unawaited_reads <= BACKLOG_READS_MIN + WAKE_READS * state.blocked_reads;
        let places = |line: client::Line| (2 + reads_within(line, LINE_TIME)).saturating_sub(line.waiting);
        state.window.fit_line((state.line)().map(places));
        Lane::ALL.into_iter().for_each(|lane| state.call_waiters(lane));
        state.memory.set(state.window.in_flight_bytes());
        self.1.store(state.waiting.len() as u64 > FLOOD_READS, Relaxed);
        result
    }
}

impl State {
    /// A store that limits requests makes no read small.
    fn lane_of(&self, request: Request) -> Lane {
        Lane::of(Request {
            bytes: if self.window.is_throttled() { u64::MAX } else { request.bytes },
            ..request
        })
    }

    /// Whether the window would hold two copies of all awaited reads, if no team had more than this one with these bytes.
    fn asks_for_little(&self, tenant: TeamId, more_bytes: u64) -> bool {
        let own = self.awaited_bytes.get(&tenant).unwrap_or(&0) + more_bytes;
        let mut room = Some(self.window.bytes() / 2);
        self.awaited_bytes.values().all(|&other| {
            room = room.and_then(|room| room.checked_sub(other.min(own)));
            room.is_some()
        })
    }

    fn may_begin(&self, request: Request, lane: Lane) -> bool {
        let passes = || self.window.may_overfill() && self.asks_for_little(request.tenant, request.bytes);
        self.window.has_room(lane) || lane == Lane::Awaited && passes()
    }

    fn begin(&mut self, request: Request, lane: Lane) {
        self.window.begin(lane, request.bytes);
        if lane == Lane::Awaited {
            *self.awaited_bytes.entry(request.tenant).or_default() += request.bytes;
        }
    }

    fn enter(&mut self, number: Number, request: Request, lane: Lane, caller: oneshot::Sender<()>) {
        let Request { tenant, class, database, bytes, .. } = request;
        if class == ReadClass::Prefetch {
            *self.prefetches.entry(database).or_default() += bytes;
        }
        if class.blocks_a_statement() {
            *self.blocked_bytes.entry(tenant).or_default() += bytes;
            self.blocked_reads += 1;
        } else if class != ReadClass::Speculative {
            self.unawaited_reads += 1;
        }
        if class != ReadClass::Speculative {
            *self.waiting_by_tenant.entry(tenant).or_default() += 1;
        }
        self.queues[lane as usize].push((tenant, (class, (database, ()))), number);
        self.waiting.insert(number, (request, lane, caller));
    }

    /// Its number stays in the queue, and is passed over there.
    fn leave(&mut self, number: Number) -> Option<(Request, oneshot::Sender<()>)> {
        let (request, _, caller) = self.waiting.remove(&number)?;
        if request.class == ReadClass::Prefetch {
            take_off(&mut self.prefetches, request.database, request.bytes);
        }
        if request.class != ReadClass::Speculative {
            take_off(&mut self.waiting_by_tenant, request.tenant, 1);
        }
        if request.class.blocks_a_statement() {
            take_off(&mut self.blocked_bytes, request.tenant, request.bytes);
            self.blocked_reads -= 1;
        } else if request.class != ReadClass::Speculative {
            self.unawaited_reads -= 1;
        }
        Some((request, caller))
    }

    fn call_waiters(&mut self, lane: Lane) {
        let mut queue = std::mem::take(&mut self.queues[lane as usize]);
        let call = |state: &mut Self, number| {
            // It may have been promoted to another lane.
            state.waiting.get(&number).filter(|(_, its_lane, _)| *its_lane == lane)?;
            let (request, caller) = state.leave(number)?;
            caller.send(()).ok();
            state.begin(request, lane);
            Some(request.bytes)
        };
        while self.window.has_room(lane) && queue.pop(&mut |number| call(self, number)).is_some() {}
        self.queues[lane as usize] = queue;
    }
}

fn reads_within(line: client::Line, time: Duration) -> u64 {
    (line.per_s * time.as_secs_f64()) as u64
}

/// What a tenant, or a new one, may still add to a queue of this size. Turns are even, so it can count on an even share,
/// and on what smaller ones leave of theirs.
fn room_in(size: u64, by_tenant: &BTreeMap<TeamId, u64>) -> impl Fn(Option<TeamId>) -> u64 {
    let mut backlogs = BTreeMap::<_, u64>::new();
    for (tenant, backlog) in by_tenant {
        *backlogs.entry(tenant.line_of_wakes()).or_default() += backlog;
    }
    let mut sorted: Vec<_> = backlogs.values().copied().collect();
    sorted.sort_unstable();
    let (mut left, mut sharers) = (size, sorted.len() as u64 + 1);
    for backlog in sorted {
        if backlog < left / sharers {
            (left, sharers) = (left - backlog, sharers - 1);
        }
    }
    move |tenant| (left / sharers).saturating_sub(*tenant.and_then(|it| backlogs.get(&it)).unwrap_or(&0))
}

fn take_off<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K, amount: u64) {
    let count = counts.get_mut(&key).expect("it was counted");
    *count -= amount;
    if *count == 0 {
        counts.remove(&key);
    }
}

impl Ticket {
    /// Returns once the transfer may start.
    pub async fn called(&mut self) {
        if let Some(call) = &mut self.call {
            call.await.expect("a waiter stays in the queue until it is called");
            self.call = None;
        }
    }

    /// Moves it up to a more urgent class, if it is still waiting.
    pub fn promote(&mut self, class: ReadClass) {
        self.scheduler.update(|state| {
            if state.waiting.get(&self.number).is_some_and(|(request, ..)| class < request.class)
                && let Some((request, caller)) = state.leave(self.number)
            {
                let request = Request { class, ..request };
                self.lane = state.lane_of(Request { class, ..self.request });
                if state.may_begin(request, self.lane) {
                    caller.send(()).ok();
                    state.begin(request, self.lane);
                } else {
                    state.enter(self.number, request, self.lane, caller);
                }
            }
        });
    }

    /// Ends a transfer whose body took this long, while tasks wait `lateness` for a core.
    pub fn finish(self, body_time: Duration, lateness: Duration) {
        let (state, bytes, now) = (&mut *self.scheduler.0.lock(), self.request.bytes, Instant::now());
        state.gauge.note(bytes, now - body_time..now, window::has_queued(bytes, body_time, lateness));
        state.window.sure_bytes = state.sure_bytes();
        state.window.note(self.bytes, body_time, lateness);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.scheduler.update(|state| {
            if self.request.is_large_prefetch() {
                take_off(&mut state.groups_ahead, self.request.database, self.request.bytes);
            }
            if state.leave(self.number).is_none() {
                state.window.end(self.lane, self.bytes);
                if self.lane == Lane::Awaited {
                    take_off(&mut state.awaited_bytes, self.request.tenant, self.bytes);
                }
            }
        });
    }
}
