//! Decides whether an attempt is sent, when, and how long it may be silent.

mod budget;
mod congestion;
mod latency;
mod throttle;
mod uploads;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use self::budget::Budget;
use self::congestion::Congestion;
use self::latency::Latencies;
pub use self::throttle::Line;
use self::throttle::Throttle;
pub use self::uploads::Stall;
pub(crate) use self::uploads::TELLING_BYTES;
use self::uploads::Uploads;
use crate::Urgency;
use crate::backend::{Attempt, Fault};

/// Retries that the budget denies count too, so a call on a store that fails at once ends after about a second.
const ATTEMPTS: u32 = 8;
/// Attempts that the store throttles aren't counted. A call fails once they and the line have held it up for this long.
const THROTTLED_TIME_MAX: Duration = Duration::from_secs(5);
/// Doubles with each attempt. Most errors are isolated, so the first retry comes at once.
const BACKOFF: Duration = Duration::from_millis(10);
/// The least that an attempt may be silent. It is doubled once, and then the call fails.
const PATIENCE_MIN: Duration = Duration::from_secs(30);
/// Megabytes of each upload lie unseen in buffers on the way. So a write's second attempt is also given the time that a
/// store this slow would need for all the uploads under way.
const SLOWEST_BYTES_PER_S: u64 = 256 << 10;

/// Totals since the start. Retries and both copies of a hedged read count.
#[derive(Default)]
pub struct Counters {
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    /// Attempts that showed the store to be within reach, those that it throttled too.
    pub answers: AtomicU64,
    /// What callers were given, which leaves out a hedge's loser.
    pub bytes_read: AtomicU64,
    pub bytes_written: AtomicU64,
    /// Of uploads, as their bytes first leave.
    pub(crate) bytes_sent: Arc<AtomicU64>,
    /// Of bodies that take over a second, while they arrive.
    pub bytes_arriving: AtomicU64,
}

impl Counters {
    /// Changes for as long as any transfer is getting on.
    pub fn progress(&self) -> u64 {
        [&self.bytes_read, &self.bytes_arriving, &self.bytes_sent, &self.bytes_written]
            .iter()
            .map(|it| it.load(Relaxed))
            .sum()
    }
}

/// Stores limit reads and writes apart, and often fail only one of the two.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    Write,
}

/// What one client has seen of its store.
#[derive(Default)]
pub(crate) struct Pace {
    pub counters: Counters,
    pub latencies: Latencies,
    pub congestion: Congestion,
    /// How often a body has been found to have all but stopped.
    pub trickles: AtomicU64,
    /// Changes when the rest of such a body has come promptly on another connection.
    pub rescues: watch::Sender<()>,
    budgets: [Budget; 2],
    throttles: [Throttle; 2],
    pub uploads: Uploads,
}

impl Pace {
    /// When to send the second copy of a read, if at all. Stalls are so rare that even a congested node answers them.
    pub fn hedge_delay(&self, urgency: Urgency) -> Option<Duration> {
        match urgency {
            Urgency::Background => None,
            _ if self.is_store_strained() => None,
            _ if urgency.is_awaited() && !self.congestion.is_short_of_cores() => {
                self.latencies.timing().hedge
            }
            _ => self.latencies.timing().stalled,
        }
    }

    pub fn is_strained(&self) -> bool {
        self.is_store_strained() || self.congestion.is_heavy()
    }

    fn is_store_strained(&self) -> bool {
        let read = Access::Read as usize;
        self.budgets[read].is_low() || !self.throttles[read].is_calm()
    }

    pub fn line(&self, access: Access) -> Option<Line> {
        self.throttles[access as usize].line()
    }

    /// Makes an attempt, and takes note of its outcome.
    pub async fn attempt<T>(&self, access: Access, attempt: impl Future<Output = Attempt<T>>) -> Attempt<T> {
        self.counters.requests.fetch_add(1, Relaxed);
        let outcome = attempt.await;
        let fault = outcome.as_ref().err();
        self.throttles[access as usize].note(matches!(fault, Some(Fault::Throttled)));
        if fault.is_none_or(Fault::is_answer) {
            self.budgets[access as usize].note_success();
        }
        self.counters.answers.fetch_add(fault.is_none_or(Fault::is_in_reach).into(), Relaxed);
        if fault.is_some_and(|fault| !fault.is_answer()) {
            self.counters.errors.fetch_add(1, Relaxed);
        }
        outcome
    }

    /// Makes attempts, one at a time, until one succeeds or the call must fail. Each is given its patience.
    pub async fn retry<T, F: Future<Output = Attempt<T>>>(
        &self,
        access: Access,
        attempt: impl Fn(Duration) -> F,
    ) -> Attempt<T> {
        let mut tries = Tries::new(self, access);
        loop {
            tries.take_turn().await?;
            match self.attempt(access, attempt(tries.patience())).await {
                Ok(answer) => return Ok(answer),
                Err(fault) => tries.failed(fault)?,
            }
        }
    }

    /// The same, with a second copy beside a call that is so late that its connection may be dead. The pool has given up its
    /// idle connections by then, so the copy dials a new one.
    pub async fn retry_and_hedge<T, F: Future<Output = Attempt<T>>>(
        &self,
        access: Access,
        attempt: impl Fn(Duration) -> F,
    ) -> Attempt<T> {
        let second = async {
            let began = Instant::now();
            tokio::time::sleep(2 * self.latencies.timing().overdue).await;
            // Uploads may be sharing a slow line, which more copies would only fill.
            while began.elapsed() < Duration::from_secs(self.uploads.bytes() / SLOWEST_BYTES_PER_S) {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let (budget, throttle) = (&self.budgets[access as usize], &self.throttles[access as usize]);
            (throttle.is_calm() && !budget.is_low() && budget.take_retry()).then_some(())?;
            Box::pin(self.retry(access, &attempt))
                .await
                .map_or_else(|it| it.is_answer().then_some(Err(it)), |it| Some(Ok(it)))
        };
        tokio::select! {
            biased;
            outcome = self.retry(access, &attempt) => outcome,
            Some(outcome) = second => outcome,
        }
    }
}

/// The attempts of one call.
pub(crate) struct Tries<'a> {
    pace: &'a Pace,
    access: Access,
    turns: u32,
    was_silent: bool,
    last: Option<Fault>,
    throttled_since: Option<Instant>,
}

impl<'a> Tries<'a> {
    pub fn new(pace: &'a Pace, access: Access) -> Self {
        Self { pace, access, turns: 0, was_silent: false, last: None, throttled_since: None }
    }

    pub fn patience(&self) -> Duration {
        let first = PATIENCE_MIN.max(4 * self.pace.latencies.timing().overdue);
        match (self.was_silent, self.access) {
            (false, _) => first,
            (true, Access::Read) => 2 * first,
            (true, Access::Write) => {
                2 * first + Duration::from_secs(self.pace.uploads.bytes() / SLOWEST_BYTES_PER_S)
            }
        }
    }

    fn budget(&self) -> &Budget {
        &self.pace.budgets[self.access as usize]
    }

    /// Waits until the next attempt may be sent, or gives the call's last word.
    pub async fn take_turn(&mut self) -> Attempt<()> {
        let was_throttled = matches!(self.last, Some(Fault::Throttled));
        if !was_throttled {
            self.back_off().await?;
        }
        let throttle = &self.pace.throttles[self.access as usize];
        let has_line = throttle.line().is_some();
        if was_throttled || has_line {
            let deadline = *self.throttled_since.get_or_insert_with(Instant::now) + THROTTLED_TIME_MAX;
            let turn = Box::pin(timeout_at(deadline, throttle.wait_in_line(self.last.is_some())));
            if Instant::now() >= deadline || has_line && turn.await.is_err() {
                return Err(Fault::Throttled);
            }
        }
        Ok(())
    }

    async fn back_off(&mut self) -> Attempt<()> {
        while self.turns < ATTEMPTS {
            if self.turns > 1 {
                let backoff = BACKOFF * (1 << (self.turns - 1));
                tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.5))).await;
            }
            self.turns += 1;
            if self.last.is_none() || self.budget().take_retry() {
                return Ok(());
            }
        }
        Err(self.last.take().expect("a first attempt is always made"))
    }

    /// Whether one more copy may be sent beside a request that is still under way. It counts as a retry.
    pub fn may_repeat(&self) -> bool {
        self.budget().take_retry()
    }

    /// Gives the fault back if it ends the call.
    pub fn failed(&mut self, fault: Fault) -> Attempt<()> {
        if fault.is_answer()
            || matches!(fault, Fault::VersionsStay(_) | Fault::Withheld)
            || matches!(fault, Fault::Silent) && std::mem::replace(&mut self.was_silent, true)
        {
            return Err(fault);
        }
        self.last = Some(fault);
        Ok(())
    }

    /// An attempt failed, but brought the call nearer to its end.
    pub fn progressed(&mut self) {
        (self.turns, self.was_silent, self.throttled_since) = (1, false, None);
    }
}
