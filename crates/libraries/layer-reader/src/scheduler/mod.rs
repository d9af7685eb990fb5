//! Decides which read of the store goes next, for the whole process.
//!
//! Reads go at once while the [`window`] of bytes in flight has room. Beyond that they wait, and take turns by bytes at
//! three levels: teams, then the classes of one team's reads, then its databases. So a team's backlog delays only that
//! team, and its own urgent reads overtake it. A read leaves the queue when its caller's deadline drops its [`Ticket`].
//! Speculative reads have a queue of their own, which moves only while the window has bytes to spare.
//! While the store throttles, only a few reads stand in the client's line, and the rest wait their turns here.
//!
//! It refuses nothing. Gateways ask what room the queue has, and hold back the wakes that wouldn't fit.

mod fair_queue;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, ReadClass, TeamId};
use tidewell_store_client as client;
use tokio::sync::oneshot;

use self::fair_queue::{FairQueue, Flow, Line, Number};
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

impl Flow for TeamId {}

impl Flow for DatabaseId {}

impl Flow for ReadClass {
    /// No class starves another: a checkpoint's reads free the memory and the log that writers wait for.
    fn price(self) -> u64 {
        match self {
            Self::LockHolder => 1,
            Self::Demand => 4,
            Self::Prefetch => 16,
            Self::Background | Self::Speculative => 64,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Request {
    pub tenant: TeamId,
    pub class: ReadClass,
    pub database: DatabaseId,
    pub bytes: u64,
}

/// What the scheduler has in hand.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub window_bytes: u64,
    pub in_flight_bytes: u64,
    pub waiting: usize,
}

pub struct Scheduler(Mutex<State>);

type Queue = FairQueue<TeamId, FairQueue<ReadClass, FairQueue<DatabaseId, VecDeque<Number>>>>;

struct State {
    window: Window,
    line: Box<dyn Fn() -> Option<client::Line> + Send>,
    /// The part of the process's memory that the bytes in flight will take.
    memory: Share,
    /// By lane.
    queues: [Queue; 2],
    waiting: BTreeMap<Number, (Request, oneshot::Sender<()>)>,
    /// Without speculative reads.
    waiting_by_tenant: BTreeMap<TeamId, u64>,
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
    call: Option<oneshot::Receiver<()>>,
}

impl Scheduler {
    pub fn new(budget: &Arc<Budget>, line: impl Fn() -> Option<client::Line> + Send + 'static) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            window: Window::new(budget.transfer_bytes_max()),
            line: Box::new(line),
            memory: budget.share(),
            queues: Default::default(),
            waiting: BTreeMap::new(),
            waiting_by_tenant: BTreeMap::new(),
            last_number: 0,
            blocked_bytes: BTreeMap::new(),
            blocked_reads: 0,
            unawaited_reads: 0,
        })))
    }

    pub fn join(self: &Arc<Self>, request: Request) -> Ticket {
        let (bytes, lane) = (request.bytes + TRANSFER_OVERHEAD_BYTES, request.class.into());
        let (number, call) = self.update(|state| {
            state.last_number += 1;
            if state.window.has_room(lane) {
                state.window.begin(lane, bytes);
                return (state.last_number, None);
            }
            let (caller, call) = oneshot::channel();
            state.enter(state.last_number, Request { bytes, ..request }, caller);
            (state.last_number, Some(call))
        });
        Ticket { request, joined: Instant::now(), scheduler: self.clone(), number, bytes, lane, call }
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

    /// Whether a tenant's read may be sent twice: the window could carry a second copy of everything in it, or it is
    /// full of one other tenant's backlog.
    pub fn has_slack(&self, tenant: TeamId) -> bool {
        let state = self.0.lock();
        state.window.has_room_for_hedges() || state.has_hog_beside(tenant)
    }

    pub fn has_room_for(&self, tenant: TeamId, bytes: u64) -> bool {
        let state = self.0.lock();
        state.window.has_room_for(bytes) || state.has_hog_beside(tenant)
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
        state.call_waiters(Lane::Needed);
        state.call_waiters(Lane::Speculative);
        state.memory.set(state.window.in_flight_bytes());
        result
    }
}

impl State {
    fn has_hog_beside(&self, tenant: TeamId) -> bool {
        let backlog = self.waiting_by_tenant.values().sum::<u64>().max(BACKLOG_READS_MIN);
        self.waiting_by_tenant.iter().any(|(&other, &reads)| other != tenant && 16 * reads >= 15 * backlog)
    }

    fn enter(&mut self, number: Number, request: Request, caller: oneshot::Sender<()>) {
        let Request { tenant, class, database, bytes } = request;
        if class.blocks_a_statement() {
            *self.blocked_bytes.entry(tenant).or_default() += bytes;
            self.blocked_reads += 1;
        } else if class != ReadClass::Speculative {
            self.unawaited_reads += 1;
        }
        if class != ReadClass::Speculative {
            *self.waiting_by_tenant.entry(tenant).or_default() += 1;
        }
        self.queues[Lane::from(class) as usize].push((tenant, (class, (database, ()))), number);
        self.waiting.insert(number, (request, caller));
    }

    /// Its number stays in the queue, and is passed over there.
    fn leave(&mut self, number: Number) -> Option<(Request, oneshot::Sender<()>)> {
        let (request, caller) = self.waiting.remove(&number)?;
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

    /// A read that has been promoted out of this lane's queue can't be met there, since its new lane had no room.
    fn call_waiters(&mut self, lane: Lane) {
        let mut queue = std::mem::take(&mut self.queues[lane as usize]);
        while self.window.has_room(lane)
            && let Some(bytes) = queue.pop(&mut |number| {
                let (request, caller) = self.leave(number)?;
                caller.send(()).ok();
                Some(request.bytes)
            })
        {
            self.window.begin(lane, bytes);
        }
        self.queues[lane as usize] = queue;
    }
}

fn reads_within(line: client::Line, time: Duration) -> u64 {
    (line.per_s * time.as_secs_f64()) as u64
}

/// What a tenant, or a new one, may still add to a queue of this size. Turns are even, so it can count on an even share,
/// and on what smaller ones leave of theirs.
fn room_in(size: u64, backlogs: &BTreeMap<TeamId, u64>) -> impl Fn(Option<TeamId>) -> u64 {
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

fn take_off(counts: &mut BTreeMap<TeamId, u64>, tenant: TeamId, amount: u64) {
    let count = counts.get_mut(&tenant).expect("it was counted");
    *count -= amount;
    if *count == 0 {
        counts.remove(&tenant);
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
            if state.waiting.get(&self.number).is_some_and(|(request, _)| class < request.class)
                && let Some((request, caller)) = state.leave(self.number)
            {
                state.enter(self.number, Request { class, ..request }, caller);
                self.lane = class.into();
            }
        });
    }

    /// Ends a transfer whose body took this long, while tasks wait `lateness` for a core.
    pub fn finish(self, body_time: Duration, lateness: Duration) {
        self.scheduler.0.lock().window.note(self.bytes, body_time, lateness);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.scheduler.update(|state| {
            if state.leave(self.number).is_none() {
                state.window.end(self.lane, self.bytes);
            }
        });
    }
}
