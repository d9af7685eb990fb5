//! The threads, and the one queue that they share.
//!
//! A thread is running tasks (`shift`), waiting on the sockets (`leader`), or asleep. `help` decides when another is needed,
//! and `state` has the queue and the lines. This file takes tasks in.

mod help;
mod leader;
mod shift;
mod state;

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;
use std::{io, ptr, thread};

use async_task::{ScheduleInfo, WithInfo};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::Sleep;

use self::help::BLOCKED_MAX;
pub use self::help::block_in_place;
use self::state::{State, wake_leader};
use crate::Spin;
use crate::alarm::Alarm;
use crate::desk::{Arrival, Desk, Manner, Runnable};
use crate::haste::Haste;
use crate::hogs::Hogs;
use crate::line::{STAGE, Stage};
use crate::queue::HasTasks;

/// A group may have twice as many threads stuck as the pool runs at once, and so many more.
const GROUPS_SPARE_THREADS: usize = 8;
/// A task that starts or wakes many lets other threads have them in lots of this size.
const ARRIVALS_MAX: usize = 16;

thread_local! {
    static POOL: OnceCell<Arc<Pool>> = const { OnceCell::new() };
    /// Set while this thread runs one of that pool's tasks, and will be back for more soon.
    static RUNNING: Cell<*const Pool> = const { Cell::new(ptr::null()) };
    static WAKES_OUT_OF_LINE: Cell<bool> = const { Cell::new(false) };
    static DESK: Arc<Desk> = Arc::default();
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

impl Pool {
    pub fn busy_time(&self) -> Duration {
        self.state.lock().busy
    }

    pub fn start(awake_max: usize, spin_max: Duration, gives_way: bool) -> io::Result<Arc<Self>> {
        let state = State::new(Hogs::new((2 * awake_max + GROUPS_SPARE_THREADS).min(BLOCKED_MAX / 2)));
        let pool = Arc::new(Self {
            reactor: Builder::new_current_thread().enable_io().enable_time().build()?,
            runtime: Handle::current(),
            awake_max,
            gives_way,
            has_tasks: state.queue.has_tasks(),
            state: Mutex::new(state),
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
}

/// Wakes tasks that no longer need their line. They leave it for good, so this thread can run them beside the line's.
#[inline(never)]
pub fn wake_out_of_line(wakers: impl IntoIterator<Item = Waker>) {
    WAKES_OUT_OF_LINE.set(true);
    wakers.into_iter().for_each(Waker::wake);
    WAKES_OUT_OF_LINE.set(false);
}
