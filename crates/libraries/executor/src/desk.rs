//! The tasks that one thread keeps for itself, because what they need is in its cache.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use rustix::process::{Pid, setpriority_process};
use tidewell_core::TeamId;

/// A thread that the watchdog finds inside the same task this many times has outlasted a statement's time limit.
const HOPELESS_AFTER_LOOKS: u32 = if cfg!(test) { 200 } else { 20_000 };
const NICEST: i32 = 19;

/// How a task wants to be run.
#[derive(Default)]
pub struct Manner {
    pub is_patient: bool,
    /// Zero is none.
    pub line: AtomicU64,
    pub may_start_beside: bool,
    /// The line that it has yet to enter, or zero.
    pub beside: AtomicU64,
    pub group: Option<TeamId>,
}

impl Manner {
    pub fn line(&self) -> Option<u64> {
        Some(self.line.load(Relaxed)).filter(|line| *line != 0)
    }
}

pub type Runnable = async_task::Runnable<Manner>;

/// What the watchdog can reach of a thread.
#[derive(Default)]
#[repr(align(128))]
pub struct Desk {
    pub held: Mutex<Held>,
    /// Odd while a task runs.
    ticks: AtomicU64,
    is_demoted: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    Started,
    MayStartBeside,
    Woken,
}

#[derive(Default)]
pub struct Held {
    /// What the running task has started or woken. They are placed together, under one taking of the pool's lock.
    pub arrivals: Vec<(Runnable, Arrival)>,
    /// The first that the running task woke.
    pub next: Option<Runnable>,
    /// The line that waits for the running task.
    pub line: Option<u64>,
    /// That of the running task.
    pub group: Option<TeamId>,
    /// The new head of the line that this thread is serving.
    pub successor: Option<Runnable>,
    pub patient: Vec<Runnable>,
}

impl Held {
    pub fn has_work(&self) -> bool {
        self.next.is_some() || self.successor.is_some()
    }
}

impl Desk {
    /// Whether it runs only on cores that are otherwise idle. That can't be undone, and its children would inherit it.
    pub fn is_demoted(&self) -> bool {
        self.is_demoted.load(Relaxed)
    }

    pub fn tick(&self) {
        self.ticks.store(self.ticks.load(Relaxed) + 1, Relaxed);
    }
}

pub struct Watched {
    pub desk: Arc<Desk>,
    ticks: u64,
    looks: u32,
    thread: Pid,
}

impl Watched {
    /// For the calling thread.
    pub fn new(desk: Arc<Desk>) -> Self {
        Self { desk, ticks: 0, looks: 0, thread: rustix::thread::gettid() }
    }

    /// Gives how many looks in a row have found the thread still inside the same task.
    pub fn look(&mut self) -> u32 {
        let before = std::mem::replace(&mut self.ticks, self.desk.ticks.load(Relaxed));
        self.looks = if self.ticks == before && before % 2 == 1 { self.looks.saturating_add(1) } else { 0 };
        if self.looks == HOPELESS_AFTER_LOOKS {
            self.desk.is_demoted.store(true, Relaxed);
            // Linux keeps a priority for each thread, and lets any process lower its own.
            _ = setpriority_process(Some(self.thread), NICEST);
        }
        self.looks
    }
}
