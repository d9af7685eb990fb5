//! Admission of wakes: the one place where a wake waits for capacity, or is refused for lack of it.
//!
//! It comes before the catalog, a compute or the store has done anything for the wake, so a refusal is cheap and
//! whatever is admitted finishes. `lines` decides, by what `pacing` learns from computes and page servers.
//!
//! A wake whose client has gone leaves its line at once. Refused wakes are told to come back one after another, so that
//! their return is no new flood.

mod lines;
mod pacing;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::lines::{Lines, Team, Verdict};
pub use self::pacing::pace;
use crate::failure::{Failure, Result};
use crate::metrics::Metrics;

/// An answer after a longer wait would come too late to be of use.
const WAIT_MAX: Duration = Duration::from_secs(10);
const RETRY_AFTER_MIN: Duration = Duration::from_secs(3);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(12);
/// Each refusal puts the next one's return off by this much. A small cluster finishes wakes about that far apart.
const RETURN_GAP: Duration = Duration::from_millis(1);

type Waiter = oneshot::Sender<()>;

pub struct WakeQueue {
    metrics: Arc<Metrics>,
    lines: Mutex<Lines<Waiter>>,
    last_return: Mutex<Instant>,
}

/// Leave for one wake to go ahead.
pub struct Turn {
    queue: Arc<WakeQueue>,
    assigned: Option<Team>,
}

struct Ticket<'a> {
    queue: &'a WakeQueue,
    team: &'a Team,
    number: u64,
    called: oneshot::Receiver<()>,
}

impl WakeQueue {
    pub fn new(running_max: usize, waiting_max: usize, metrics: Arc<Metrics>) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            metrics,
            lines: Lines::new(running_max, waiting_max, now).into(),
            last_return: now.into(),
        })
    }

    /// A turn for a wake whose team isn't known yet, if any team could have one.
    pub fn try_enter(self: &Arc<Self>) -> Option<Turn> {
        self.update(Lines::take_free_turn).then(|| Turn { queue: self.clone(), assigned: None })
    }

    pub async fn enter(self: &Arc<Self>, team: Team) -> Result<Turn> {
        let (waiter, called) = oneshot::channel();
        let has_turn = match self.update(|lines| lines.arrive(&team, waiter, Instant::now())) {
            Verdict::Go => true,
            Verdict::Refuse => false,
            Verdict::Wait(number) => {
                let mut ticket = Ticket { queue: self, team: &team, number, called };
                matches!(tokio::time::timeout(WAIT_MAX, &mut ticket.called).await, Ok(Ok(())))
            }
        };
        if !has_turn {
            let hint = self.next_return(Instant::now());
            return Err(Failure::overloaded_for(
                "too many databases are waking at once",
                hint.as_millis() as u32,
            ));
        }
        Ok(Turn { queue: self.clone(), assigned: Some(team) })
    }

    /// How long a refused wake should stay away.
    fn next_return(&self, now: Instant) -> Duration {
        let mut last = self.last_return.lock();
        *last = (*last + RETURN_GAP).clamp(now + RETRY_AFTER_MIN, now + RETRY_AFTER_MAX);
        *last - now
    }

    fn update<T>(&self, change: impl FnOnce(&mut Lines<Waiter>) -> T) -> T {
        let mut lines = self.lines.lock();
        let result = change(&mut lines);
        while let Some(waiter) = lines.call_next(Instant::now()) {
            waiter.send(()).expect("a ticket leaves its line before it stops listening");
        }
        self.metrics.wakes_running.set(lines.running() as i64);
        self.metrics.wakes_waiting.set(lines.waiting() as i64);
        result
    }
}

impl Turn {
    /// Counts it against a team, unless it is counted already.
    pub fn assigned_to(mut self, team: &Team) -> Self {
        if self.assigned.is_none() {
            self.queue.update(|lines| lines.assign(team, Instant::now()));
            self.assigned = Some(team.clone());
        }
        self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.queue.update(|lines| lines.end_turn(self.assigned.as_ref()));
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.queue.update(|lines| {
            // Called just as its client went.
            if lines.leave(self.team, self.number).is_none() && self.called.try_recv().is_ok() {
                lines.end_turn(Some(self.team));
            }
        });
    }
}
