//! The tasks that one thread keeps for itself, because what they need is in its cache.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

/// How a task wants to be run.
#[derive(Default)]
pub struct Manner {
    pub is_patient: bool,
    /// Zero is none.
    pub line: AtomicU64,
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
}

#[derive(Default)]
pub struct Held {
    /// The first that the running task woke.
    pub next: Option<Runnable>,
    /// The line that waits for the running task.
    pub line: Option<u64>,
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
    pub fn tick(&self) {
        self.ticks.store(self.ticks.load(Relaxed) + 1, Relaxed);
    }
}

pub struct Watched {
    pub desk: Arc<Desk>,
    ticks: u64,
    looks: u32,
}

impl Watched {
    pub fn new(desk: Arc<Desk>) -> Self {
        Self { desk, ticks: 0, looks: 0 }
    }

    /// Gives how many looks in a row have found the thread still inside the same task.
    pub fn look(&mut self) -> u32 {
        let before = std::mem::replace(&mut self.ticks, self.desk.ticks.load(Relaxed));
        self.looks = if self.ticks == before && before % 2 == 1 { self.looks.saturating_add(1) } else { 0 };
        self.looks
    }
}
