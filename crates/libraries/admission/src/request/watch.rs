//! Measures how long one fiber is ready to run and doesn't, by the gate's clock of work.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;

use crate::gate::{Gate, Tenant};
use crate::schedule::FIRST_QUANTUM;
use crate::waits::Entry;

/// A wait is reported each time that it has grown by this much.
const STEP: Duration = Duration::from_millis(100);

pub struct Watch {
    entry: Entry,
    bell: Arc<Bell>,
    /// When its last turn ended.
    stopped: Duration,
    /// How long it has waited for its present quantum. Time spent waiting for other things is taken off, so a request that
    /// mostly waits for the store reports nothing.
    waited: Duration,
    reported: Duration,
    used: Duration,
}

/// Stands in for the task's waker, to learn when a wait for something else has ended.
struct Bell {
    gate: Arc<Gate>,
    /// The task's own waker, and since when the fiber has been ready.
    state: Mutex<(Waker, Option<Duration>)>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let task = {
            let (task, ready_since) = &mut *self.state.lock();
            ready_since.get_or_insert_with(|| self.gate.work());
            task.clone()
        };
        task.wake();
    }
}

impl Watch {
    /// For a fiber that is ready, or is about to stop.
    pub fn new(tenant: &Tenant) -> Self {
        let gate = tenant.gate.clone();
        let (entry, stopped) = gate.change(|schedule, now| (schedule.waits.enter(tenant.team), now.work));
        let bell = Arc::new(Bell { gate, state: Mutex::new((Waker::noop().clone(), Some(stopped))) });
        Self { entry, bell, stopped, waited: Duration::ZERO, reported: Duration::ZERO, used: Duration::ZERO }
    }

    /// Gives the waker for the turn's waits.
    pub fn begin_turn(&mut self, task: &Waker, is_short: bool) -> Waker {
        let Bell { gate, state } = &*self.bell;
        let (ready_since, now) = {
            let (waker, ready_since) = &mut *state.lock();
            waker.clone_from(task);
            (ready_since.take(), gate.work())
        };
        let ready = ready_since.unwrap_or(now).max(self.stopped);
        self.waited = self.waited.saturating_sub(ready - self.stopped) + now.saturating_sub(ready);
        if self.waited.abs_diff(self.reported) >= STEP {
            self.reported = self.waited;
            gate.change(|schedule, now| {
                schedule.waits.note(now.wall, &mut self.entry, self.waited, is_short)
            });
        }
        self.bell.clone().into()
    }

    /// It `wants_cpu` unless it waits for something else.
    pub fn end_turn(&mut self, used: Duration, wants_cpu: bool) {
        let Bell { gate, state } = &*self.bell;
        (self.stopped, self.used) = (gate.work(), self.used + used);
        if wants_cpu {
            state.lock().1 = Some(self.stopped);
        }
        if self.used >= FIRST_QUANTUM {
            (self.waited, self.reported, self.used) = Default::default();
        }
    }

    /// The wait that it has begun is for something else than the CPU, and no bell will tell of its end.
    pub fn excuse(&mut self) {
        self.bell.state.lock().1 = None;
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.bell.gate.change(|schedule, _| schedule.waits.leave(&self.entry));
    }
}
