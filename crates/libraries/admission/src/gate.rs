//! One process's schedule with its clocks, and each database's part in it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use nix::time::ClockId;
use parking_lot::Mutex;
use tidewell_core::TeamId;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::backlog::{Backlog, Moment, Turns, WAIT_GOAL};
use crate::schedule::{Schedule, Verdict};

/// The process's CPU clock is a system call that visits every thread.
const READING_AGE_MAX: Duration = Duration::from_millis(1);
/// While requests queue or are watched.
const TICK: Duration = Duration::from_millis(50);
/// While there is a backlog of short requests, one that is late starts at least this often.
const LATE_GAP_MAX: Duration = Duration::from_millis(100);

pub struct Gate {
    state: Mutex<State>,
    /// As the schedule last said, so that a request to an idle compute takes no lock.
    is_strained: AtomicBool,
    is_full: AtomicBool,
    /// The clock of work, at most a tick ago.
    work_us: AtomicU64,
    needs_tick: Notify,
    delay_us: AtomicU64,
}

struct State {
    schedule: Schedule<oneshot::Sender<()>>,
    late: Backlog,
    now: Moment,
    cpu: Duration,
}

pub struct Strain {
    /// The longest that a newcomer has had ahead of it, since this was last taken.
    pub delay: Duration,
    /// The process's, since it started.
    pub cpu: Duration,
}

/// One database.
pub struct Tenant {
    pub(crate) gate: Arc<Gate>,
    pub(crate) team: TeamId,
    pub(crate) seems_short: AtomicBool,
    has_long_writers: AtomicBool,
    line: Mutex<(Turns, Backlog)>,
    /// The turn so far of a transaction that keeps the write lock between its requests.
    open_turn_us: AtomicU64,
    hurries: AtomicU32,
    hurried: Notify,
}

fn process_cpu() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().expect("processes have a CPU clock").into()
}

impl State {
    fn read_clocks(&mut self) -> Moment {
        let wall = Instant::now();
        if wall - self.now.wall >= READING_AGE_MAX {
            let cpu = process_cpu();
            let worked = cpu.saturating_sub(std::mem::replace(&mut self.cpu, cpu)).min(wall - self.now.wall);
            self.now = Moment { wall, work: self.now.work + worked };
        }
        self.now
    }
}

impl Gate {
    /// It keeps a task on the current runtime for good.
    pub fn start(threads: usize) -> Arc<Self> {
        let (now, cpu) = (Moment { wall: Instant::now(), work: Duration::ZERO }, process_cpu());
        let gate = Arc::new(Self {
            state: Mutex::new(State { schedule: Schedule::new(threads), late: Backlog::default(), now, cpu }),
            is_strained: false.into(),
            is_full: false.into(),
            work_us: 0.into(),
            needs_tick: Notify::new(),
            delay_us: 0.into(),
        });
        tokio::spawn(gate.clone().tick());
        gate
    }

    async fn tick(self: Arc<Self>) {
        loop {
            self.needs_tick.notified().await;
            sleep(TICK).await;
            self.change(|schedule, now| schedule.expire(now.wall));
        }
    }

    /// Changes the schedule, and then fills its seats.
    pub(crate) fn change<T>(
        &self,
        change: impl FnOnce(&mut Schedule<oneshot::Sender<()>>, Moment) -> T,
    ) -> T {
        let mut state = self.state.lock();
        let now = state.read_clocks();
        let outcome = change(&mut state.schedule, now);
        let seated = Vec::from_iter(std::iter::from_fn(|| state.schedule.seat_next(now.wall)));
        self.is_full.store(state.schedule.is_full(), Relaxed);
        self.is_strained.store(state.schedule.is_strained(now.wall), Relaxed);
        self.work_us.store(now.work.as_micros() as u64, Relaxed);
        let needs_tick = state.schedule.has_queue() || state.schedule.waits.all.count() > 0;
        drop(state);
        // A member that has given up its wait gives the seat back itself.
        seated.into_iter().for_each(|ticket| _ = ticket.send(()));
        if needs_tick {
            self.needs_tick.notify_one();
        }
        outcome
    }

    pub(crate) fn work(&self) -> Duration {
        Duration::from_micros(self.work_us.load(Relaxed))
    }

    fn note_delay(&self, delay: Duration) {
        self.delay_us.fetch_max(delay.as_micros() as u64, Relaxed);
    }

    pub fn take_strain(&self) -> Strain {
        Strain { delay: Duration::from_micros(self.delay_us.swap(0, Relaxed)), cpu: process_cpu() }
    }
}

impl Tenant {
    pub fn new(gate: Arc<Gate>, team: TeamId) -> Arc<Self> {
        Arc::new(Self {
            gate,
            team,
            seems_short: false.into(),
            has_long_writers: false.into(),
            line: Mutex::default(),
            open_turn_us: 0.into(),
            hurries: 0.into(),
            hurried: Notify::new(),
        })
    }

    /// For a newcomer that has `waited` for a thread.
    pub(crate) fn judge(&self, waited: Duration) -> Verdict {
        let gate = &self.gate;
        if waited <= WAIT_GOAL && !gate.is_strained.load(Relaxed) {
            return Verdict::Admit;
        }
        let mut state = gate.state.lock();
        let now = state.read_clocks();
        gate.note_delay(waited.max(state.schedule.wait(now)));
        if waited > WAIT_GOAL && state.late.is_excessive(now, waited, LATE_GAP_MAX) {
            return Verdict::Refuse;
        }
        state.schedule.judge(now, self.team, self.seems_short.load(Relaxed))
    }

    /// Whether to refuse a writer that has so many waiting `ahead` of it.
    pub(crate) fn has_excessive_line(&self, ahead: u32) -> bool {
        if !self.has_long_writers.load(Relaxed) {
            return false;
        }
        let (turns, backlog) = &mut *self.line.lock();
        let wait = turns.usual() * ahead;
        self.gate.note_delay(wait);
        let now = self.gate.state.lock().read_clocks();
        backlog.is_excessive(now, wait, wait)
    }

    pub(crate) fn has_mostly_long_writers(&self) -> bool {
        self.has_long_writers.load(Relaxed) && !self.line.lock().0.usual().is_zero()
    }

    /// Counts a writer as a follower until the result is dropped, if those ahead of it may be long.
    pub(crate) fn follow(self: &Arc<Self>) -> Option<impl Sized + Send + use<>> {
        self.has_long_writers.load(Relaxed).then(|| {
            self.gate.state.lock().schedule.add_follower(self.team);
            scopeguard::guard(self.clone(), |it| it.gate.state.lock().schedule.remove_follower(it.team))
        })
    }

    /// Whether its team's backlog has statements of open transactions.
    pub(crate) fn has_long_transactions(&self) -> bool {
        self.gate.state.lock().schedule.has_continuing(self.team)
    }

    /// Takes one request's part of a writer's turn.
    pub(crate) fn note_writer(&self, part: Duration, keeps_lock: bool) {
        let turn = part + Duration::from_micros(self.open_turn_us.load(Relaxed));
        self.open_turn_us.store(if keeps_lock { turn.as_micros() as u64 } else { 0 }, Relaxed);
        if keeps_lock {
            return;
        }
        if !turn.is_zero() || self.has_long_writers.load(Relaxed) {
            let turns = &mut self.line.lock().0;
            turns.note(turn);
            self.has_long_writers.store(!turns.are_all_short(), Relaxed);
        }
    }

    /// Whether the process has more long statements than it runs at once.
    pub fn is_crowded(&self) -> bool {
        self.gate.is_full.load(Relaxed)
    }

    /// Until the result is dropped, this database's statements need no seats.
    pub fn hurry(&self) -> impl Sized {
        self.hurries.fetch_add(1, Relaxed);
        self.hurried.notify_waiters();
        scopeguard::guard((), |()| _ = self.hurries.fetch_sub(1, Relaxed))
    }

    pub(crate) async fn until_hurried(&self) {
        let hurried = self.hurried.notified();
        if self.hurries.load(Relaxed) == 0 {
            hurried.await;
        }
    }
}
