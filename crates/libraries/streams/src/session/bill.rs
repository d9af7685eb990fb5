//! Bills work that Tidewell runs again only once for its CPU time. The run before is waived, but a replay pays at least
//! as much as the run whose answer the client has.

use std::sync::Arc;
use std::time::Duration;

use tidewell_budget::{Budget, fiber};

/// The running turn counts for its length, up to about two slices. A longer one has probably lost its core.
const TURN_MAX: Duration = Duration::from_micros(400);

fn used() -> Duration {
    fiber::cpu_time_now().min(fiber::cpu_time() + TURN_MAX)
}

/// The running request's.
pub(super) struct Bill {
    budget: Arc<Budget>,
    /// It may be more than the request has used, since a replay waives the statements of earlier requests.
    waived: Duration,
}

/// A bill at some moment.
#[derive(Clone, Copy)]
pub(super) struct Cpu {
    used: Duration,
    waived: Duration,
}

impl Bill {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, waived: Duration::ZERO }
    }

    pub fn begin_request(&mut self) {
        self.waived = Duration::ZERO;
    }

    /// Only for the request's fiber.
    pub fn cpu(&self) -> Cpu {
        Cpu { used: used(), waived: self.waived }
    }

    pub fn since(&self, before: Cpu) -> Duration {
        used().saturating_sub(before.used).saturating_sub(self.waived - before.waived)
    }

    pub fn waive(&mut self, cpu: Duration) {
        self.waived += cpu;
        self.budget.waive_cpu(cpu);
    }

    /// Ends a replay that began `before`, just after `first` was waived for it. Gives what the two runs are billed.
    pub fn settle_replay(&mut self, first: Duration, before: Cpu) -> Duration {
        let second = self.since(before);
        let unpaid = first.saturating_sub(second);
        self.waived -= unpaid;
        self.budget.add_cpu(unpaid);
        second + unpaid
    }

    pub fn waive_since(&mut self, before: Cpu) {
        self.waive(self.since(before));
    }

    /// For a request that has ended, and `used` so much.
    pub fn waive_request(&mut self, used: Duration) {
        self.waive(used.saturating_sub(self.waived));
    }
}
