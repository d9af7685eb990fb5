//! The threads, and the one queue that they share.
//!
//! A thread is running tasks, *leading*, or asleep. The leader, if there is one, waits on the sockets. When they make
//! tasks ready it runs those itself, and nobody leads meanwhile, so what arrives in that time forms the next batch.
//! A thread gets help when it sees more than a round of work ahead, or when nobody has led for a round. A watchdog
//! does that for one that is stuck inside a single task. If that lasts, the thread stops counting as one of the pool's.
//! After 20 s it gets only the CPU time that nobody else wants, and it ends when its task returns.
//!
//! Only the head of a line is ready. So however long a line is, it takes one thread and one place in the queue.

use std::cell::{Cell, OnceCell};
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem, ptr};

use async_task::{ScheduleInfo, WithInfo};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tidewell_core::TeamId;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::time::Sleep;

use crate::Spin;
use crate::alarm::Alarm;
use crate::desk::{Arrival, Desk, Held, Manner, Runnable, Watched};
use crate::haste::Haste;
use crate::hogs::Hogs;
use crate::line::{Line, STAGE, Stage};
use crate::priority::give_way;
use crate::queue::{HasTasks, Queue};

/// Several wake-ups long, so that calling for help costs a small part of the work.
const ROUND: Duration = Duration::from_micros(700);
/// How often a running thread considers calling for help.
const REVIEW_EVERY: Duration = Duration::from_micros(100);
/// It does so at once if the queue would take the threads that are awake this long.
const BACKLOG_MAX: Duration = Duration::from_micros(1500);
const WATCH_EVERY: Duration = Duration::from_millis(1);
/// A thread that the watchdog finds inside the same task this many times is stuck.
const STUCK_AFTER_LOOKS: u32 = 20;
/// Further blocked threads get no stand-in.
const BLOCKED_MAX: usize = 512;
/// A group may have twice as many threads stuck as the pool runs at once, and so many more.
const GROUPS_SPARE_THREADS: usize = 8;

/// How long a patient task waits while few others do. With few clients, the next process along would otherwise sit
/// idle until this one had served them all. With many, large batches matter more.
const PATIENCE: Duration = Duration::from_micros(100);
const PATIENCE_AMONG_MANY: Duration = Duration::from_micros(500);
const MANY_TASKS: usize = 24;
/// Behind this many, tasks wait unstarted, and so hold nothing.
const STARTED_BESIDE_MAX: usize = 512;
/// A task that starts or wakes many lets other threads have them in lots of this size.
const ARRIVALS_MAX: usize = 16;

thread_local! {
    static POOL: OnceCell<Arc<Pool>> = const { OnceCell::new() };
    /// Set while this thread runs one of that pool's tasks, and will be back for more soon.
    static RUNNING: Cell<*const Pool> = const { Cell::new(ptr::null()) };
    static WAKES_OUT_OF_LINE: Cell<bool> = const { Cell::new(false) };
    static DESK: Arc<Desk> = Arc::default();
}

/// One thread's stretch of running tasks.
struct Shift {
    now: Instant,
    /// When it last held no patient task.
    patient_since: Instant,
    reviewed: Instant,
    /// How many it has run since then.
    tasks: u32,
    /// The group of the task that it has just run, and how long that took.
    ran: Option<(TeamId, Duration)>,
}

impl Shift {
    fn new() -> Self {
        let now = Instant::now();
        Self { now, patient_since: now, reviewed: now, tasks: 0, ran: None }
    }
}

pub struct Pool {
    /// Runs no task: it only turns the sockets' events, and some timers, into wakes.
    reactor: Runtime,
    /// The process's own, which tasks find as the current one.
    runtime: Handle,
    awake_max: usize,
    gives_way: bool,
    state: Mutex<State>,
    has_tasks: Arc<HasTasks>,
    /// Wakes the watchdog. It is set, under the state's lock, whenever a thread may be inside a task.
    alarm: Alarm,
    /// The leader's.
    spin: Mutex<Spin>,
    spin_max: Duration,
    pub may_spin: AtomicBool,
    pub haste: Haste,
}

struct State {
    queue: Queue,
    lines: FxHashMap<u64, Line>,
    is_led: bool,
    /// When a leader last came or went.
    led_at: Instant,
    /// The last leader waited for longer than the watchdog does, so the next probably will too.
    is_quiet: bool,
    /// Present while the leader sleeps.
    leader: Option<Waker>,
    awake: usize,
    /// Of those awake, how many are in [`block_in_place`].
    blocked: usize,
    /// And how many are stuck, in there or elsewhere.
    stuck: usize,
    hogs: Hogs,
    watched: Vec<Watched>,
    /// The last to fall asleep is the first woken, since its cache is the warmest.
    asleep: Vec<Thread>,
}

type Locked<'a> = MutexGuard<'a, State>;

impl Pool {
    pub fn start(awake_max: usize, spin_max: Duration, gives_way: bool) -> io::Result<Arc<Self>> {
        let (queue, asleep, led_at) = (Queue::default(), Vec::new(), Instant::now());
        let pool = Arc::new(Self {
            reactor: Builder::new_current_thread().enable_io().enable_time().build()?,
            runtime: Handle::current(),
            awake_max,
            gives_way,
            has_tasks: queue.has_tasks(),
            state: Mutex::new(State {
                queue,
                lines: FxHashMap::default(),
                is_led: false,
                led_at,
                is_quiet: false,
                leader: None,
                awake: 1,
                blocked: 0,
                stuck: 0,
                hogs: Hogs::new((2 * awake_max + GROUPS_SPARE_THREADS).min(BLOCKED_MAX / 2)),
                watched: Vec::new(),
                asleep,
            }),
            alarm: Alarm::new()?,
            spin: Mutex::new(Spin::new(spin_max)),
            spin_max,
            may_spin: true.into(),
            haste: Haste::new(),
        });
        pool.add_thread()?;
        let watched = pool.clone();
        thread::Builder::new().name("watchdog".into()).spawn(move || watched.watch())?;
        Ok(pool)
    }

    /// The pool that this thread belongs to.
    #[inline(never)]
    pub fn current() -> Option<Arc<Self>> {
        POOL.with(|pool| pool.get().cloned())
    }

    pub fn adopt(&self, socket: TcpStream) -> io::Result<TcpStream> {
        let _context = self.reactor.enter();
        TcpStream::from_std(socket.into_std()?)
    }

    pub fn sleep_until(&self, deadline: tokio::time::Instant) -> Sleep {
        let _context = self.reactor.enter();
        tokio::time::sleep_until(deadline)
    }

    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static, manner: Manner) {
        let arrival = if manner.may_start_beside { Arrival::MayStartBeside } else { Arrival::Started };
        let pool = self.clone();
        let schedule =
            WithInfo(move |task, info: ScheduleInfo| pool.schedule(task, info.woken_while_running));
        let (runnable, handle) = async_task::Builder::new().metadata(manner).spawn(|_| task, schedule);
        handle.detach();
        self.arrive(runnable, arrival);
    }

    fn schedule(&self, task: Runnable, is_yielding: bool) {
        if !is_yielding {
            if WAKES_OUT_OF_LINE.get() {
                task.metadata().line.store(0, Relaxed);
            }
            return self.arrive(task, Arrival::Woken);
        }
        let beside = task.metadata().beside.swap(0, Relaxed);
        match STAGE.get() {
            Stage::Entering => {
                task.metadata().line.store(beside, Relaxed);
                return self.arrive(task, Arrival::Started);
            }
            Stage::Leaving => {
                task.metadata().line.store(0, Relaxed);
                return DESK.with(|desk| desk.held.lock().patient.push(task));
            }
            Stage::Plain | Stage::Beside | Stage::Dedicated => {}
        }
        let (was_in_line, mut state) = (task.metadata().line.swap(0, Relaxed) != 0, self.state.lock());
        if !ptr::eq(RUNNING.get(), self) {
            state.queue.push_back(task);
            return wake_leader(state);
        }
        DESK.with(|desk| {
            let mut held = desk.held.lock();
            state.place_arrivals(&mut held);
            if was_in_line && let Some((head, _)) = state.leave_line(&mut held) {
                state.queue.push_back(head);
            }
            let has_no_rival =
                !task.metadata().is_patient && state.queue.is_empty() && held.successor.is_none();
            match held.next {
                None if was_in_line || has_no_rival => held.next = Some(task),
                _ => state.queue.push_back(task),
            }
        });
    }

    fn arrive(&self, task: Runnable, arrival: Arrival) {
        if !ptr::eq(RUNNING.get(), self) {
            let mut state = self.state.lock();
            if let Some(task) = state.join_line(task, arrival) {
                state.queue.push_back(task);
                wake_leader(state);
            }
            return;
        }
        // This thread will get to it, so no other is woken.
        DESK.with(|desk| {
            let mut held = desk.held.lock();
            held.arrivals.push((task, arrival));
            if { held }.arrivals.len() >= ARRIVALS_MAX {
                self.state.lock().place_arrivals(&mut desk.held.lock());
            }
        });
    }

    fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        if DESK.with(|desk| desk.is_demoted()) {
            return Err(io::Error::other("the watchdog must start it"));
        }
        let pool = self.clone();
        let work = move || {
            if pool.gives_way {
                give_way();
            }
            tidewell_allocator::keep_blocks();
            let _context = pool.runtime.enter();
            POOL.with(|own| own.get_or_init(|| pool.clone()).work());
            tidewell_allocator::release_blocks();
        };
        thread::Builder::new().name("executor".into()).spawn(work).map(drop)
    }

    fn work(self: &Arc<Self>) {
        let desk = DESK.with(Arc::clone);
        self.state.lock().watched.push(Watched::new(desk.clone()));
        let mut spin = Spin::new(self.spin_max);
        loop {
            self.wait_for_tasks();
            let mut shift = Shift::new();
            while let Some(task) = self.choose(&desk, &mut shift, &mut spin) {
                RUNNING.set(Arc::as_ptr(self));
                desk.tick();
                let (group, started) = (task.metadata().group, shift.now);
                task.run();
                desk.tick();
                RUNNING.set(ptr::null());
                if desk.is_demoted() {
                    return self.retire(&desk);
                }
                (shift.now, shift.tasks) = (Instant::now(), shift.tasks + 1);
                shift.ran = group.map(|group| (group, shift.now - started));
                if shift.now - shift.reviewed > REVIEW_EVERY {
                    self.review(&desk, &shift);
                    (shift.reviewed, shift.tasks) = (shift.now, 0);
                }
            }
        }
    }

    /// Leaves this thread's work to the others, or to the one that the watchdog will start.
    fn retire(&self, desk: &Arc<Desk>) {
        let mut state = self.state.lock();
        state.clear(&mut desk.held.lock());
        state.watched.retain(|thread| !Arc::ptr_eq(&thread.desk, desk));
        state.awake -= 1;
        wake_leader(state);
    }

    /// Gives this thread's next task. Its desk is empty if there is none.
    fn choose(&self, desk: &Desk, shift: &mut Shift, spin: &mut Spin) -> Option<Runnable> {
        let (mut state, mut held) = (self.state.lock(), desk.held.lock());
        if let Some((group, took)) = shift.ran.take() {
            state.queue.note_run(group, took);
        }
        state.place_arrivals(&mut held);
        let is_dedicated = state.has_company() && self.serves_busy_line(&state, &held);
        let own_line = held.line.filter(|_| is_dedicated);
        if let Some(line) = held.line.and_then(|line| state.lines.get_mut(&line)) {
            line.has_dedicated_thread = is_dedicated;
        }
        if is_dedicated
            && !held.has_work()
            && let Some(bell) = state.ask_for_bell(&mut held)
        {
            drop(held);
            wake_leader(state);
            spin.try_wait(|| bell.load(Relaxed));
            *shift = Shift::new();
            (state, held) = (self.state.lock(), desk.held.lock());
        }
        let waiting = state.move_up(&mut held);
        let patience = if waiting < MANY_TASKS { PATIENCE } else { PATIENCE_AMONG_MANY };
        let mut has_handed_over = false;
        if held.patient.is_empty() {
            shift.patient_since = shift.now;
        } else if shift.now - shift.patient_since > patience {
            has_handed_over = (state.is_led || is_dedicated) && held.has_work();
            if !has_handed_over {
                let task = held.patient.pop();
                shift.patient_since = if held.patient.is_empty() { shift.now } else { shift.patient_since };
                return task;
            }
            state.queue.extend(held.patient.drain(..));
            shift.patient_since = shift.now;
        }
        let task = loop {
            let task = held.next.take().or_else(|| held.successor.take()).or_else(|| state.queue.pop_front());
            if let Some(task) = state.hogs.admit(task.or_else(|| held.patient.pop())?) {
                break task;
            }
        };
        (held.line, held.group) = (task.metadata().line(), task.metadata().group);
        STAGE.set(match held.line {
            Some(_) if held.line == own_line => Stage::Dedicated,
            None if task.metadata().beside.load(Relaxed) != 0 => Stage::Beside,
            _ => Stage::Plain,
        });
        drop(held);
        if has_handed_over {
            wake_leader(state);
        }
        Some(task)
    }

    fn spins(&self) -> bool {
        !self.spin_max.is_zero() && self.may_spin.load(Relaxed) && self.haste.is_common()
    }

    fn serves_busy_line(&self, state: &State, held: &Held) -> bool {
        held.line.is_some_and(|line| state.lines[&line].is_busy()) && self.spins()
    }

    fn wait_for_tasks(&self) {
        let mut state = self.state.lock();
        if !state.is_led {
            self.lead(state);
        } else if state.queue.is_empty() {
            let this = thread::current();
            state.asleep.push(this.clone());
            state.awake -= 1;
            while state.asleep.iter().any(|thread| thread.id() == this.id()) {
                MutexGuard::unlocked(&mut state, thread::park);
            }
            // It was woken because nobody was leading.
            if !state.is_led {
                self.lead(state);
            }
        }
    }

    /// Polls the sockets at least once, and until a task is ready.
    fn lead(&self, mut state: Locked<'_>) {
        (state.is_led, state.led_at) = (true, Instant::now());
        let (is_behind, began) = (!state.queue.is_empty(), state.led_at);
        // A busy pool lets it ring instead: once a millisecond costs less than twice for each message.
        if state.is_quiet && !is_behind && state.awake == 1 && state.hogs.is_empty() {
            self.alarm.clear();
        }
        MutexGuard::unlocked(&mut state, || match is_behind {
            true => _ = self.look(),
            false if self.spins() => self.spin.lock().wait(|| self.look(), || self.sleep_on_sockets()),
            false => self.sleep_on_sockets(),
        });
        (state.is_led, state.led_at, state.leader) = (false, Instant::now(), None);
        state.is_quiet = state.led_at - began > WATCH_EVERY;
        self.alarm.set(WATCH_EVERY);
    }

    /// Polls the sockets without waiting, and gives whether any task is ready.
    fn look(&self) -> bool {
        self.reactor.block_on(tokio::task::yield_now());
        self.has_tasks.get()
    }

    fn sleep_on_sockets(&self) {
        self.reactor.block_on(poll_fn(|context| {
            let mut state = self.state.lock();
            state.leader = state.queue.is_empty().then(|| context.waker().clone());
            if state.leader.is_some() { Poll::Pending } else { Poll::Ready(()) }
        }));
    }

    /// Sees that the queue and the sockets aren't waiting for this thread alone.
    fn review(self: &Arc<Self>, desk: &Desk, shift: &Shift) {
        let mut state = self.state.lock();
        let mut held = desk.held.lock();
        state.place_arrivals(&mut held);
        let behind = held.line.map_or(0, |line| state.lines[&line].len());
        if state.queue.is_empty() && !held.has_work() && behind == 0 {
            return;
        }
        let backlog = (shift.now - shift.reviewed) / shift.tasks * state.queue.len() as u32;
        let is_overdue = !state.is_led && shift.now.saturating_duration_since(state.led_at) > ROUND;
        let running = state.awake.saturating_sub(state.blocked.max(state.stuck)).max(1) as u32;
        // A short line soon runs out, and a helper that then leads would take it to another core.
        let has_only_a_short_line = state.queue.is_empty() && (1..MANY_TASKS).contains(&behind);
        let wants_company = !state.has_company() && self.serves_busy_line(&state, &held);
        let wants_help =
            wants_company || is_overdue && !has_only_a_short_line || backlog / running > BACKLOG_MAX;
        if state.is_led || wants_help && self.has_room(&state) {
            drop(held);
            self.get_help(state);
        } else if is_overdue {
            // No other will, so this thread gives the sockets and the queue their turn.
            state.clear(&mut held);
            drop(held);
            self.lead(state);
        }
    }

    fn has_room(&self, state: &State) -> bool {
        state.awake < self.awake_max + state.blocked.max(state.stuck).min(BLOCKED_MAX)
    }

    /// Has another thread see to the queue and the sockets, if one may.
    fn get_help(self: &Arc<Self>, mut state: Locked<'_>) {
        if state.is_led {
            if !state.queue.is_empty() {
                wake_leader(state);
            }
        } else if self.has_room(&state) {
            state.awake += 1;
            let helper = state.asleep.pop();
            drop(state);
            match helper {
                Some(helper) => helper.unpark(),
                None if self.add_thread().is_ok() => {}
                None => self.state.lock().awake -= 1,
            }
        }
    }

    fn watch(self: &Arc<Self>) {
        loop {
            self.alarm.wait();
            let mut state = self.state.lock();
            self.alarm.note_rung();
            state.find_stuck();
            let unchanged_for = state.led_at.elapsed();
            let is_neglected = !state.is_led || !state.queue.is_empty();
            if is_neglected || state.awake > 1 {
                self.alarm.set(WATCH_EVERY);
            }
            if is_neglected && unchanged_for > WATCH_EVERY {
                self.get_help(state);
            }
        }
    }
}

impl State {
    /// Whether another thread than the caller is free to serve the queue and the sockets.
    fn has_company(&self) -> bool {
        self.awake > 1 + self.blocked.max(self.stuck)
    }

    /// If the line that `held` was heading has run out, and the other threads keep up, leaves them its patient tasks and gives
    /// what to spin on.
    fn ask_for_bell(&mut self, held: &mut Held) -> Option<Arc<AtomicBool>> {
        let has_spare_thread = self.awake > self.lines.len() + self.blocked.max(self.stuck);
        let line = self.lines.get_mut(&held.line?)?;
        if line.len() > 0 || !has_spare_thread || self.queue.len() >= MANY_TASKS {
            return None;
        }
        self.queue.extend(held.patient.drain(..));
        Some(line.hang_bell())
    }

    /// Gives the task back if nothing is ahead of it.
    fn join_line(&mut self, task: Runnable, arrival: Arrival) -> Option<Runnable> {
        let Some(line) = task.metadata().line() else { return Some(task) };
        match self.lines.entry(line) {
            Entry::Occupied(ahead)
                if arrival == Arrival::MayStartBeside
                    && ahead.get().has_dedicated_thread
                    && ahead.get().len() + self.queue.len() < STARTED_BESIDE_MAX =>
            {
                task.metadata().line.store(0, Relaxed);
                task.metadata().beside.store(line, Relaxed);
                return Some(task);
            }
            Entry::Occupied(mut line) => line.get_mut().push(task, arrival),
            Entry::Vacant(line) => {
                line.insert(Line::default());
                return Some(task);
            }
        }
        None
    }

    fn place_arrivals(&mut self, held: &mut Held) {
        for (task, arrival) in held.arrivals.drain(..) {
            match self.join_line(task, arrival) {
                Some(task) if task.metadata().is_patient => held.patient.push(task),
                Some(task) if held.next.is_none() => held.next = Some(task),
                Some(task) => self.queue.push_back(task),
                None => {}
            }
        }
    }

    /// Gives the new head of the line that `held` was heading, and how many are behind that.
    fn leave_line(&mut self, held: &mut Held) -> Option<(Runnable, usize)> {
        let Entry::Occupied(mut line) = self.lines.entry(held.line.take()?) else {
            unreachable!("a line lasts until its last head has left")
        };
        let head = line.get_mut().pop();
        let behind = if head.is_some() { line.get().len() } else { line.remove().len() };
        Some((head?, behind))
    }

    /// Moves a line up after its head has run. It stays on its thread if there is another to serve the queue.
    /// Gives how many tasks wait, there and in the queue.
    fn move_up(&mut self, held: &mut Held) -> usize {
        let mut behind = 0;
        if let Some((head, count)) = self.leave_line(held) {
            behind = count;
            match held.successor.is_none() && (self.has_company() || self.queue.is_empty()) {
                true => held.successor = Some(head),
                false => self.queue.push_back(head),
            }
        }
        self.queue.len() + behind
    }

    /// Puts all that a thread holds in the queue.
    fn clear(&mut self, held: &mut Held) {
        self.place_arrivals(held);
        let head = self.leave_line(held).map(|(head, _)| head);
        self.queue
            .extend(held.patient.drain(..).chain(held.next.take()).chain(held.successor.take()).chain(head));
    }

    /// Counts the stuck threads, and takes away what waits for any that is slow.
    fn find_stuck(&mut self) {
        let mut watched = mem::take(&mut self.watched);
        let mut stuck = Vec::new();
        for thread in &mut watched {
            let looks = thread.look();
            if looks > 0 {
                let mut held = thread.desk.held.lock();
                stuck.extend((looks >= STUCK_AFTER_LOOKS).then_some(held.group));
                self.clear(&mut held);
            }
        }
        (self.watched, self.stuck) = (watched, stuck.len());
        self.queue.extend(self.hogs.review(stuck.into_iter().flatten().collect()));
    }
}

fn wake_leader(mut state: Locked<'_>) {
    let leader = state.leader.take();
    drop(state);
    if let Some(leader) = leader {
        leader.wake();
    }
}

/// Wakes tasks that no longer need their line. They leave it for good, so this thread can run them beside the line's.
#[inline(never)]
pub fn wake_out_of_line(wakers: impl IntoIterator<Item = Waker>) {
    WAKES_OUT_OF_LINE.set(true);
    wakers.into_iter().for_each(Waker::wake);
    WAKES_OUT_OF_LINE.set(false);
}

/// Runs work that can't yield for a long while. Its thread first hands its other duties to another, on this executor
/// as on tokio's.
pub fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    let running = RUNNING.replace(ptr::null());
    let Some(pool) = Pool::current().filter(|_| !running.is_null()) else {
        let has_others = |runtime: Handle| runtime.runtime_flavor() == RuntimeFlavor::MultiThread;
        return if Handle::try_current().is_ok_and(has_others) {
            tokio::task::block_in_place(work)
        } else {
            work()
        };
    };
    let mut state = pool.state.lock();
    DESK.with(|desk| state.clear(&mut desk.held.lock()));
    state.blocked += 1;
    pool.get_help(state);
    let result = work();
    pool.state.lock().blocked -= 1;
    RUNNING.set(running);
    result
}
