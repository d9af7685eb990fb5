//! The write lock, and the line of writers who wait for it in order.
//!
//! A line that gets more writers than it serves would keep each for the full wait, and then fail most. So once it has
//! shown a slow pace, it turns away at once those whom it couldn't reach in good time. A line whose writers are
//! short of CPU is cut much sooner, by `tidewell_admission`. This rule is for those that wait for clients or pages.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

pub const WAIT_MAX: Duration = Duration::from_secs(30);
/// A wait shows the line's pace if it was this long, and spanned this many turns. One long transaction shows none.
const SLOW_WAIT: Duration = Duration::from_secs(10);
const TURNS_MIN: u32 = 4;
/// Until it is empty, such a line then admits as many as it serves in this time.
const WAIT_GOAL: Duration = Duration::from_secs(20);

#[derive(Debug, PartialEq)]
pub enum Denial {
    TooLong,
    TimedOut,
    Closed,
}

pub struct Line {
    /// One permit, granted in order of asking.
    lock: Arc<Semaphore>,
    waiting: AtomicU32,
    waiting_max: AtomicU32,
    /// How many have got the lock after a wait. It wraps.
    turns: AtomicU32,
}

/// A place in the line, until it is dropped.
struct Waiter<'a>(&'a Line);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if self.0.waiting.fetch_sub(1, Relaxed) == 1 {
            self.0.waiting_max.store(u32::MAX, Relaxed);
        }
    }
}

impl Line {
    pub fn new() -> Self {
        Self {
            lock: Semaphore::new(1).into(),
            waiting: 0.into(),
            waiting_max: u32::MAX.into(),
            turns: 0.into(),
        }
    }

    pub fn waiting(&self) -> u32 {
        self.waiting.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting() == 0
    }

    pub fn is_held(&self) -> bool {
        self.lock.available_permits() == 0
    }

    /// Turns away those who wait, and all who come.
    pub fn close(&self) {
        self.lock.close();
    }

    pub async fn lock(&self) -> Result<OwnedSemaphorePermit, Denial> {
        if let Ok(permit) = self.lock.clone().try_acquire_owned() {
            return Ok(permit);
        }
        let (ahead, _place) = (self.waiting.fetch_add(1, Relaxed), Waiter(self));
        if ahead >= self.waiting_max.load(Relaxed) {
            return Err(Denial::TooLong);
        }
        let (began, turns_before) = (Instant::now(), self.turns.load(Relaxed));
        let granted = Box::pin(timeout(WAIT_MAX, self.lock.clone().acquire_owned())).await;
        self.turns.fetch_add(granted.is_ok().into(), Relaxed);
        self.note_wait(began.elapsed(), self.turns.load(Relaxed).wrapping_sub(turns_before));
        granted.map_err(|_| Denial::TimedOut)?.map_err(|_| Denial::Closed)
    }

    fn note_wait(&self, waited: Duration, turns: u32) {
        // A wait is also short if those ahead gave up, so that lifts no limit.
        if turns >= TURNS_MIN && (waited >= SLOW_WAIT || self.waiting_max.load(Relaxed) < u32::MAX) {
            let served = f64::from(turns) * WAIT_GOAL.div_duration_f64(waited);
            self.waiting_max.store(TURNS_MIN.max(served.round() as u32), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Each writer's arrival and how long it holds the lock. Gives what became of each, and how long it waited.
    async fn serve(
        line: &Line,
        writers: impl IntoIterator<Item = (Duration, Duration)>,
    ) -> Vec<(Option<Denial>, Duration)> {
        let write = async |(arrival, hold)| {
            sleep(arrival).await;
            let began = Instant::now();
            let (lock, waited) = (line.lock().await, began.elapsed());
            sleep(hold).await;
            (lock.err(), waited)
        };
        join_all(writers.into_iter().map(write)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_line_serves_all_that_it_admits_and_refuses_the_rest_at_once() {
        let line = Line::new();
        let outcomes = serve(&line, (0..1000).map(|number| (SECOND / 5 * number, SECOND))).await;
        let settled = &outcomes[500..];
        assert!(settled.iter().all(|(denial, waited)| match denial {
            None => *waited <= WAIT_GOAL + 2 * SECOND,
            Some(denial) => *denial == Denial::TooLong && waited.is_zero(),
        }));
        let served = settled.iter().filter(|(denial, _)| denial.is_none()).count();
        assert!((95..=105).contains(&served), "{served} in 100 s");

        let burst = serve(&line, [(Duration::ZERO, SECOND / 100); 500]).await;
        assert!(burst.iter().all(|(denial, _)| denial.is_none()), "it forgets its pace once it is empty");
    }

    #[tokio::test(start_paused = true)]
    async fn those_behind_one_long_transaction_wait_their_full_time() {
        let behind = (1..44).map(|number| (SECOND * number, Duration::ZERO));
        let outcomes =
            serve(&Line::new(), [(Duration::ZERO, SECOND * 89 / 2)].into_iter().chain(behind)).await;
        assert!(outcomes[1..15].iter().all(|outcome| *outcome == (Some(Denial::TimedOut), WAIT_MAX)));
        assert!(outcomes[15..].iter().all(|(denial, _)| denial.is_none()));
    }
}
