//! Runs blocking code as a future, on a stack of its own.
//!
//! SQLite calls its VFS synchronously. On a fiber, such a call can [`block_on`] a future: the fiber is parked, the
//! thread goes on to other tasks, and whichever thread polls next resumes it. Work that never waits costs two stack
//! switches and no thread hand-off.
//!
//! Each turn takes one of its database's seats. However many statements a database has, only that many are running
//! or queued for a thread, so a flood of long ones waits behind itself and not in front of its neighbours.
//! A heavy turn also takes one of its team's seats, since it has a thread to itself. In a crowd that is short of memory,
//! a fiber also needs a [pass](Budget::pass), unless it has asked for the write lock.
//!
//! Past its first millisecond, a reader also queues with those of other databases, as `tidewell_admission` describes.
//!
//! A fiber is *urgent* while it holds a lock that another writer waits for. It then needs no seat, and its slice grows
//! with the time that it spends queued. Otherwise every wait for a thread would also be a wait of each writer in line.
//!
//! A fiber may wake on another thread, so code on it must not wait while it holds a lock or a reference into a
//! thread-local. SQLite calls the VFS and the progress handler with none of its global mutexes held. The compiler
//! may reuse a thread-local's address within a function, so the functions here that use one are never inlined.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use std::{future, io, mem, ptr};

use corosensei::stack::{DefaultStack, Stack};
use corosensei::{Coroutine, Yielder};

use parking_lot::Mutex;
use tidewell_admission::Runner;
use tidewell_hrana::{Error, code};
use tidewell_shares::Permit;
use tokio::sync::SemaphorePermit;

use crate::budget::Budget;
use crate::stopwatch::{Stopwatch, thread_cpu};

/// Address space, not memory: only the part that is touched costs anything.
const STACK_BYTES: usize = 16 << 20;
/// Deeper than this, allocations fail, which stops SQLite's recursion long before the stack ends.
const STACK_USE_MAX: usize = 4 << 20;
const IDLE_STACKS_MAX: usize = 1024;
/// A stack that was used more deeply is not kept, since nothing counts an idle one.
const IDLE_STACK_BYTES_MAX: usize = 128 << 10;
/// How long a fiber runs before it lets other tasks have the thread.
const SLICE: Duration = Duration::from_micros(200);
/// An urgent fiber's slice is this part of its last wait for a thread.
const WAIT_AN_URGENT_SLICE: u32 = 4;
const URGENT_SLICE_MAX: Duration = Duration::from_millis(4);
/// Work on a value this large may go on for seconds inside one instruction, where nothing can make it share. A fiber
/// that allocates one runs in long slices from then on, and its thread first hands its other tasks to another.
const HEAVY_BYTES: i64 = 1 << 20;
/// The same for a statement whose work is the product of two lengths.
const HEAVY_PATTERN_BYTES: i64 = 20 << 10;
const HEAVY_SLICE: Duration = Duration::from_millis(20);
/// Memory is reported to the shared budget in steps of this size, to keep atomics off the allocator's path.
const MEMORY_STEP: i64 = 64 << 10;

static IDLE_STACKS: Mutex<Vec<DefaultStack>> = Mutex::new(Vec::new());

thread_local! {
    /// The stack that this thread used last, which is still in its core's cache.
    static WARM_STACK: Cell<Option<DefaultStack>> = const { Cell::new(None) };
    static CURRENT: Cell<*const Turn<'static>> = const { Cell::new(ptr::null()) };
}

/// The future was dropped, or this is no fiber. Either way the code must finish without waiting.
#[derive(Debug)]
pub struct Cancelled;

impl From<Cancelled> for Error {
    fn from(_: Cancelled) -> Self {
        Self::new(code::SQLITE_INTERRUPT, "interrupted: the request was cancelled")
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Light,
    MatchesPatterns,
    Heavy,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    Reader,
    Writer,
    UrgentWriter,
}

/// What SQL takes for the present time.
#[derive(Clone, Copy, Default)]
pub enum Time {
    #[default]
    Running,
    /// It will be fixed when it is first read.
    Unread,
    /// In milliseconds of the Julian calendar.
    Fixed(i64),
}

impl Time {
    pub fn reading(self) -> Option<i64> {
        if let Self::Fixed(reading) = self { Some(reading) } else { None }
    }
}

/// What a fiber's count of memory keeps from turn to turn.
#[derive(Clone, Copy, Default)]
struct Footprint {
    /// The deepest that its stack has been seen. It counts until the fiber ends.
    stack_bytes: usize,
    /// How much it has grown since it last asked its budget.
    unasked_bytes: i64,
}

/// One stretch of running on one thread.
struct Turn<'a> {
    budget: &'a Arc<Budget>,
    /// Absent when waiting is impossible.
    waker: Option<&'a Waker>,
    yielder: Cell<*const Yielder<(), ()>>,
    started: Instant,
    cpu_before: Duration,
    stack_floor: usize,
    weight: Cell<Weight>,
    time: Cell<Time>,
    is_urgent: Cell<bool>,
    is_writer: Cell<bool>,
    urgent_slice: Duration,
    /// The turn ended only to let others run, so nothing will wake the fiber.
    gave_way: Cell<bool>,
    short_steps: Cell<u8>,
    unreported_bytes: Cell<i64>,
    allocated_bytes: Cell<i64>,
    footprint: Cell<Footprint>,
    /// The thread's CPU time when the turn was first seen to be far past its slice.
    stuck_at: Cell<Option<Duration>>,
}

impl<'a> Turn<'a> {
    fn new(budget: &'a Arc<Budget>) -> Self {
        Self {
            budget,
            waker: None,
            yielder: Cell::new(ptr::null()),
            started: Instant::now(),
            cpu_before: Duration::ZERO,
            stack_floor: 0,
            weight: Cell::new(Weight::Light),
            time: Cell::default(),
            is_urgent: Cell::new(false),
            is_writer: Cell::new(false),
            urgent_slice: SLICE,
            gave_way: Cell::new(false),
            short_steps: Cell::new(0),
            unreported_bytes: Cell::new(0),
            allocated_bytes: Cell::new(0),
            footprint: Cell::default(),
            stuck_at: Cell::new(None),
        }
    }

    fn slice(&self) -> Duration {
        match (self.weight.get(), self.is_urgent.get()) {
            (Weight::Heavy, _) => HEAVY_SLICE,
            (_, true) => self.urgent_slice,
            (_, false) => SLICE,
        }
    }

    /// Whether one call has outlasted a whole statement's time, or its database. SQLite's parser never asks whether
    /// to go on, but it does stop when memory is refused.
    fn is_overdue(&self) -> bool {
        if self.started.elapsed() < 2 * HEAVY_SLICE {
            return false;
        }
        let now = thread_cpu();
        let stuck_for = now - self.stuck_at.get().unwrap_or(now);
        self.stuck_at.set(Some(now - stuck_for));
        let is_stopped = self.budget.is_stopped.load(Relaxed);
        stuck_for > if is_stopped { HEAVY_SLICE } else { self.budget.config.statement_time_max }
    }

    #[inline(never)]
    fn take<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(*const Turn<'static>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(ptr::from_ref(self).cast()));
        let result = work();
        self.budget.add_memory(self.unreported_bytes.take());
        result
    }
}

/// `look` must not wait.
#[inline(never)]
fn with_turn<T>(look: impl FnOnce(&Turn<'_>) -> T) -> Option<T> {
    // SAFETY: `CURRENT` is set only for the duration of `Turn::take`, which borrows the turn.
    unsafe { CURRENT.get().as_ref() }.map(look)
}

#[derive(PartialEq, Eq)]
enum Stop {
    Finished,
    Waits,
    GaveWay,
}

struct Fiber<'a> {
    coroutine: Option<Coroutine<(), (), ()>>,
    yielder: *const Yielder<(), ()>,
    stack_floor: usize,
    weight: Weight,
    time: Time,
    is_urgent: bool,
    is_writer: bool,
    pass: Option<SemaphorePermit<'a>>,
    urgent_slice: Duration,
    budget: &'a Arc<Budget>,
    cpu: &'a mut Duration,
    allocated_bytes: i64,
    footprint: Footprint,
}

// SAFETY: the work is `Send`, and what it keeps on its stack while parked is tied to no thread (see above).
unsafe impl Send for Fiber<'_> {}

impl<'a> Fiber<'a> {
    async fn seat(&mut self) -> (Option<Permit>, Option<SemaphorePermit<'a>>) {
        let (budget, is_heavy) = (self.budget, self.weight == Weight::Heavy);
        let needs_pass = || !self.is_writer && budget.needs_passes();
        loop {
            if !needs_pass() {
                self.pass = None;
            } else if self.pass.is_none() {
                self.pass = Some(Box::pin(budget.pass()).await);
            }
            let teams = if is_heavy { Some(Box::pin(budget.team.heavy_seats.take(1)).await) } else { None };
            let own = if self.is_urgent { None } else { Some(budget.seat().await) };
            // Those ahead may have made memory short meanwhile.
            if self.pass.is_some() || !needs_pass() {
                return (teams, own);
            }
        }
    }

    async fn seat_noting_queue(
        &mut self,
        runner: &mut Runner,
        before_wait: impl Fn(),
    ) -> (Option<Permit>, Option<SemaphorePermit<'a>>) {
        let (budget, is_heavy) = (self.budget, self.weight == Weight::Heavy);
        let mut seat = pin!(self.seat());
        if let Poll::Ready(seat) = futures::poll!(&mut seat) {
            return seat;
        }
        before_wait();
        runner.note_queue(!is_heavy && !budget.needs_passes());
        seat.await
    }

    /// Others may be waiting for a writer, and heavy work and crowds have queues of their own.
    fn may_queue(&self) -> bool {
        !self.is_writer && self.weight != Weight::Heavy && self.pass.is_none() && !self.budget.needs_passes()
    }

    fn resume(&mut self, waker: Option<&Waker>) -> Stop {
        let Some(coroutine) = &mut self.coroutine else { return Stop::Finished };
        let turn = Turn {
            waker,
            yielder: self.yielder.into(),
            cpu_before: *self.cpu,
            stack_floor: self.stack_floor,
            weight: self.weight.into(),
            time: self.time.into(),
            is_urgent: self.is_urgent.into(),
            urgent_slice: self.urgent_slice,
            allocated_bytes: self.allocated_bytes.into(),
            footprint: self.footprint.into(),
            ..Turn::new(self.budget)
        };
        let stopwatch = Stopwatch::start(turn.started);
        let mut take_turn = || turn.take(|| coroutine.resume(()));
        let is_seated = self.weight == Weight::Heavy;
        if is_seated {
            tidewell_executor::block_in_place(take_turn)
        } else {
            take_turn()
        };
        let used = stopwatch.stop();
        (self.allocated_bytes, self.footprint) = (turn.allocated_bytes.get(), turn.footprint.get());
        *self.cpu += used;
        self.budget.add_cpu(used);
        (self.yielder, self.weight, self.time, self.is_urgent) =
            (turn.yielder.get(), turn.weight.get(), turn.time.get(), turn.is_urgent.get());
        self.is_writer |= turn.is_writer.get();
        if used > 2 * HEAVY_SLICE && !is_seated {
            self.budget.unseated_ns_max.fetch_max(used.as_nanos() as u64, Relaxed);
            self.weight = Weight::Heavy;
        }
        let Some(done) = self.coroutine.take_if(|coroutine| coroutine.done()) else {
            return if turn.gave_way.get() { Stop::GaveWay } else { Stop::Waits };
        };
        if self.footprint.stack_bytes <= IDLE_STACK_BYTES_MAX {
            return_stack(done.into_stack());
        }
        Stop::Finished
    }
}

impl Drop for Fiber<'_> {
    /// C frames can't be unwound, so the work runs to its end instead, with every wait failing.
    fn drop(&mut self) {
        if self.coroutine.as_ref().is_some_and(|coroutine| !coroutine.done()) {
            assert!(self.resume(None) == Stop::Finished, "a cancelled fiber waited");
        }
    }
}

#[inline(never)]
fn take_stack() -> io::Result<DefaultStack> {
    WARM_STACK.take().or_else(|| IDLE_STACKS.lock().pop()).map_or_else(new_stack, Ok)
}

#[inline(never)]
fn return_stack(stack: DefaultStack) {
    if let Some(older) = WARM_STACK.replace(Some(stack)) {
        let mut idle = IDLE_STACKS.lock();
        if idle.len() < IDLE_STACKS_MAX {
            idle.push(older);
        }
    }
}

fn new_stack() -> io::Result<DefaultStack> {
    let stack = DefaultStack::new(STACK_BYTES)?;
    // One huge page would be forty times what a statement touches.
    #[cfg(target_os = "linux")]
    // SAFETY: the range is the stack's own mapping, and the advice changes none of its contents.
    unsafe {
        let (limit, base) = (stack.limit().get(), stack.base().get());
        nix::libc::madvise(limit as *mut _, base - limit, nix::libc::MADV_NOHUGEPAGE);
    }
    Ok(stack)
}

/// Runs `work` on a fiber, adding its CPU time to `cpu`. It fails only if no stack can be had.
pub async fn run<T: Send>(
    budget: &Arc<Budget>,
    cpu: &mut Duration,
    work: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    run_as(Rank::Reader, budget, cpu, work).await
}

/// As [`run`], for work that may hold the write lock from its start.
pub async fn run_as<T: Send>(
    rank: Rank,
    budget: &Arc<Budget>,
    cpu: &mut Duration,
    work: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    if !budget.team.has_room_for_a_stack(rank == Rank::UrgentWriter) {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    let _request = budget.count_request();
    // Most work ends in its first turn, and then never writes to the count that all threads share.
    let leave = OnceLock::new();
    let count_stack = || _ = leave.get_or_init(|| budget.team.count_stack());
    let stack = take_stack()?;
    let mut result = None;
    let work: Box<dyn FnOnce() + Send + '_> = Box::new(|| result = Some(work()));
    // SAFETY: only the lifetime changes. The work runs only within `Fiber::resume`, and the fiber, which finishes
    // it when dropped, is dropped before anything that it borrows. A forgotten fiber never runs again.
    let work: Box<dyn FnOnce() + Send + 'static> = unsafe { mem::transmute(work) };
    let mut fiber = Fiber {
        stack_floor: stack.base().get() - STACK_USE_MAX,
        coroutine: Some(Coroutine::with_stack(stack, |yielder, ()| {
            with_turn(|turn| turn.yielder.set(yielder));
            work();
            with_turn(|turn| turn.unreported_bytes.update(|it| it - turn.footprint.get().stack_bytes as i64));
        })),
        yielder: ptr::null(),
        weight: Weight::Light,
        time: Time::Running,
        is_urgent: rank == Rank::UrgentWriter,
        is_writer: rank != Rank::Reader,
        pass: None,
        urgent_slice: SLICE,
        budget,
        cpu,
        allocated_bytes: 0,
        footprint: Footprint::default(),
    };
    let mut runner = Runner::default();
    let mut seat = fiber.seat_noting_queue(&mut runner, count_stack).await;
    loop {
        let cpu_before = *fiber.cpu;
        let take_turn = |context: &mut Context<'_>| {
            let waker = runner.begin_turn(context.waker());
            Poll::Ready(fiber.resume(Some(waker.as_ref().unwrap_or(context.waker()))))
        };
        let stop = future::poll_fn(take_turn).await;
        drop(seat);
        if stop != Stop::Finished {
            count_stack();
        }
        match stop {
            Stop::Finished => break runner.end(),
            Stop::Waits => {
                fiber.pass = None;
                runner.pause(*fiber.cpu - cpu_before).await;
                futures::pending!();
                seat = fiber.seat_noting_queue(&mut runner, count_stack).await;
            }
            Stop::GaveWay => {
                runner.go_on(*fiber.cpu - cpu_before, fiber.may_queue()).await;
                seat = fiber.seat_noting_queue(&mut runner, count_stack).await;
                let queued = Instant::now();
                tokio::task::yield_now().await;
                fiber.urgent_slice = (queued.elapsed() / WAIT_AN_URGENT_SLICE).clamp(SLICE, URGENT_SLICE_MAX);
            }
        }
    }
    drop(fiber);
    Ok(result.expect("the fiber finished"))
}

/// Runs `work` here and now, under `budget`. Its waits fail.
pub fn run_cancelled<T>(budget: &Arc<Budget>, work: impl FnOnce() -> T) -> T {
    Turn::new(budget).take(work)
}

/// As [`run_cancelled`], on a thread that has nothing else to do.
pub fn run_alone<T>(budget: &Arc<Budget>, work: impl FnOnce() -> T) -> T {
    Turn { weight: Weight::Heavy.into(), ..Turn::new(budget) }.take(work)
}

/// Parks the fiber until `future` is ready.
pub fn block_on<F: Future + Send>(future: F) -> Result<F::Output, Cancelled> {
    let mut future = pin!(future);
    loop {
        match poll(future.as_mut())? {
            Ok(output) => return Ok(output),
            // SAFETY: a turn with a waker is a fiber's, and this code is on that fiber, whose yielder lives at the
            // base of its stack.
            Err(yielder) => unsafe { &*yielder }.suspend(()),
        }
    }
}

#[inline(never)]
fn poll<F: Future>(future: Pin<&mut F>) -> Result<Result<F::Output, *const Yielder<(), ()>>, Cancelled> {
    let polled = with_turn(|turn| {
        Some(match future.poll(&mut Context::from_waker(turn.waker?)) {
            Poll::Ready(output) => Ok(output),
            Poll::Pending => Err(turn.yielder.get()),
        })
    });
    polled.flatten().ok_or(Cancelled)
}

/// Lets other tasks run if this turn has used its slice.
pub fn share_thread() -> Result<(), Cancelled> {
    share_thread_at(Instant::now())
}

/// The same, for a caller that has just read the clock.
pub fn share_thread_at(now: Instant) -> Result<(), Cancelled> {
    let is_due = |turn: &Turn<'_>| now - turn.started > turn.slice();
    match with_turn(|turn| turn.waker.map(|_| is_due(turn))).flatten() {
        Some(true) => give_way(),
        Some(false) => Ok(()),
        None => Err(Cancelled),
    }
}

/// As [`share_thread`], for steps so short that reading the clock for each would show.
pub fn share_thread_at_times() -> Result<(), Cancelled> {
    let may_skip = |turn: &Turn<'_>| {
        turn.short_steps.set(turn.short_steps.get().wrapping_add(1));
        turn.waker.is_some() && !turn.short_steps.get().is_multiple_of(16)
    };
    if with_turn(may_skip) == Some(true) { Ok(()) } else { share_thread() }
}

fn give_way() -> Result<(), Cancelled> {
    let leave = |turn: &Turn<'_>| {
        turn.gave_way.set(true);
        turn.waker.map(|_| turn.yielder.get())
    };
    let yielder = with_turn(leave).flatten().ok_or(Cancelled)?;
    // SAFETY: as in `block_on`.
    unsafe { &*yielder }.suspend(());
    if is_cancelled() { Err(Cancelled) } else { Ok(()) }
}

pub fn is_cancelled() -> bool {
    with_turn(|turn| turn.waker.is_none()).unwrap_or(true)
}

/// The fiber's CPU time up to the start of this turn.
pub fn cpu_time() -> Duration {
    with_turn(|turn| turn.cpu_before).unwrap_or_default()
}

/// The same up to now. The present turn counts for its length.
pub fn cpu_time_now() -> Duration {
    cpu_time_at(Instant::now())
}

pub fn cpu_time_at(now: Instant) -> Duration {
    with_turn(|turn| turn.cpu_before + (now - turn.started)).unwrap_or_default()
}

/// The budget of the database whose work is running.
pub fn budget() -> Option<Arc<Budget>> {
    with_turn(|turn| turn.budget.clone())
}

/// Gives what it was before.
pub fn set_time(time: Time) -> Time {
    with_turn(|turn| turn.time.replace(time)).unwrap_or_default()
}

/// The time for SQL, given the real one.
pub fn read_time(now: i64) -> i64 {
    let read = |turn: &Turn<'_>| {
        if let Time::Unread = turn.time.get() {
            turn.time.set(Time::Fixed(now));
        }
        turn.time.get().reading()
    };
    with_turn(read).flatten().unwrap_or(now)
}

pub fn set_urgent(is_urgent: bool) {
    with_turn(|turn| turn.is_urgent.set(is_urgent));
}

pub fn note_writer() {
    with_turn(|turn| turn.is_writer.set(true));
}

/// The statement that is about to run has a function whose work is the product of two lengths.
pub fn expect_patterns() {
    with_turn(|turn| turn.weight.set(turn.weight.get().max(Weight::MatchesPatterns)));
}

/// Whether a block may grow to `bytes`. A cancelled fiber has no seat, so it mustn't begin heavy work.
/// SQLite makes no heavy allocation under a global mutex.
#[inline]
pub fn may_allocate(bytes: i64) -> bool {
    let matches_patterns = |turn: &Turn<'_>| turn.weight.get() == Weight::MatchesPatterns;
    bytes < HEAVY_PATTERN_BYTES
        || bytes < HEAVY_BYTES && with_turn(matches_patterns) != Some(true)
        || become_heavy().is_ok()
}

/// Due before work that may keep the thread for long.
pub fn become_heavy() -> Result<(), Cancelled> {
    let was_light = with_turn(|turn| turn.weight.replace(Weight::Heavy) != Weight::Heavy);
    if was_light == Some(true) { give_way() } else { Ok(()) }
}

/// The memory that this work has taken since it last asked, less what it has given back.
pub fn take_allocated() -> i64 {
    with_turn(|turn| turn.allocated_bytes.take()).unwrap_or_default()
}

/// The same, without starting afresh.
pub fn allocated() -> i64 {
    with_turn(|turn| turn.allocated_bytes.get()).unwrap_or_default()
}

/// Counts memory taken, or given back if negative. False is a refusal, and nothing was counted.
pub fn count_memory(bytes: i64) -> bool {
    let count = |turn: &Turn<'_>| {
        let before = turn.footprint.get();
        let stack_top = ptr::from_ref(&before).addr();
        // Off a fiber the floor is zero, and so is this.
        let stack_bytes =
            (turn.stack_floor + STACK_USE_MAX).saturating_sub(stack_top).max(before.stack_bytes);
        let growth = bytes + (stack_bytes - before.stack_bytes) as i64;
        let (unreported, mut unasked_bytes) =
            (turn.unreported_bytes.get() + growth, (before.unasked_bytes + growth).max(0));
        if bytes > 0 && stack_top < turn.stack_floor {
            return false;
        }
        if bytes > 0 && unasked_bytes > MEMORY_STEP {
            if !turn.budget.has_memory(unreported) || turn.is_overdue() {
                return false;
            }
            unasked_bytes = 0;
        }
        turn.footprint.set(Footprint { stack_bytes, unasked_bytes });
        turn.unreported_bytes.set(unreported);
        turn.allocated_bytes.update(|allocated| allocated + bytes);
        if unreported.abs() > MEMORY_STEP {
            turn.budget.add_memory(turn.unreported_bytes.take());
        }
        true
    };
    with_turn(count).unwrap_or(true)
}
