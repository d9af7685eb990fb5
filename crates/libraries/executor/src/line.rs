//! The tasks that wait behind a line's head, and how they keep a busy line's thread for the work that needs it.
//!
//! A line is as fast as its one thread. So where spinning is allowed, a busy line gets a *dedicated* one. Other threads then do
//! all reading and sending, and run each task up to [`enter_line`] and from [`leave_line`] on. When the line runs out, its thread
//! spins for the next task. See journal/decisions/commits/busy-lines.md.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::desk::{Arrival, Runnable};

/// A line is busy once it has run this many tasks without running out.
const BUSY_AFTER_TASKS: u32 = 8;

/// Where the running task stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It is in no line, or in one whose thread does other work too.
    Plain,
    Beside,
    /// It is yielding, to join its line.
    Entering,
    Dedicated,
    /// It is yielding, to go on in another thread.
    Leaving,
}

thread_local! {
    pub static STAGE: Cell<Stage> = const { Cell::new(Stage::Plain) };
}

#[derive(Default)]
pub struct Line {
    /// These go first, since they may hold what the others will need.
    woken: VecDeque<Runnable>,
    newcomers: VecDeque<Runnable>,
    served: u32,
    pub has_dedicated_thread: bool,
    /// Present while its thread spins. The next task to join sets it.
    bell: Option<Arc<AtomicBool>>,
}

impl Line {
    pub fn len(&self) -> usize {
        self.woken.len() + self.newcomers.len()
    }

    pub fn is_busy(&self) -> bool {
        self.served >= BUSY_AFTER_TASKS
    }

    pub fn push(&mut self, task: Runnable, arrival: Arrival) {
        match arrival {
            Arrival::Started | Arrival::MayStartBeside => self.newcomers.push_back(task),
            Arrival::Woken => self.woken.push_back(task),
        }
        self.bell.take().inspect(|bell| bell.store(true, Relaxed));
    }

    pub fn pop(&mut self) -> Option<Runnable> {
        self.served = self.served.saturating_add(1);
        self.woken.pop_front().or_else(|| self.newcomers.pop_front())
    }

    pub fn hang_bell(&mut self) -> Arc<AtomicBool> {
        self.bell.insert(Arc::default()).clone()
    }
}

#[inline(never)]
fn change_stage(from: Stage, to: Stage) -> bool {
    STAGE.get() == from && STAGE.replace(to) == from
}

/// Whether the running task was started beside its line, whose thread is at work on the same data.
#[inline(never)]
pub fn is_beside_line() -> bool {
    STAGE.get() == Stage::Beside
}

/// Waits for the task's turn, if it was [started beside](crate::Place::may_start_beside) its line.
pub async fn enter_line() {
    if change_stage(Stage::Beside, Stage::Entering) {
        tokio::task::yield_now().await;
    }
}

/// Says that the task has no more need of its line. A dedicated thread hands it on along with its patient tasks.
pub async fn leave_line() {
    if change_stage(Stage::Dedicated, Stage::Leaving) {
        tokio::task::yield_now().await;
    }
}
