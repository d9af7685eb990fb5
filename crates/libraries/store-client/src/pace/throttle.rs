//! Queues requests while the store throttles them.
//!
//! The line moves somewhat faster than the store has lately accepted, which finds out when it takes more again. A
//! request that the store has refused goes to the front. A stray refusal starts no line.

use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

/// How quickly the counts of requests fade.
const MEMORY: Duration = Duration::from_millis(500);
/// What may be sent for each request that was accepted.
const SENT_PER_ACCEPTED: f64 = 1.1;
/// And for each unit of their number's root. So nodes that share a limit come to get even parts of it.
const SENT_PER_ROOT: f64 = 1.8;
/// What may be sent within `MEMORY` when none is accepted.
const PROBES: f64 = 3.0;
/// Refusals are stray while they are fewer than `PROBES` and this share of the accepted requests together.
const STRAY_SHARE: f64 = 0.02;
/// Unused turns are kept for this long, since timers are coarse.
const BURST: Duration = Duration::from_millis(20);
/// The store counts as throttling for this long after a refusal.
const CALM_AFTER: Duration = Duration::from_secs(5);

/// The requests that a throttling store keeps waiting.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub waiting: u64,
    /// How many leave it each second.
    pub per_s: f64,
}

pub(crate) struct Throttle {
    state: Mutex<State>,
    /// Held by the oldest request that has not been sent yet.
    first_attempt: tokio::sync::Mutex<()>,
    /// Held by the request that goes next.
    front: tokio::sync::Mutex<()>,
}

struct State {
    at: Instant,
    accepted: f64,
    refused: f64,
    refused_at: Option<Instant>,
    turns: f64,
    waiting: u64,
}

impl State {
    fn per_s(&self) -> f64 {
        (self.accepted * SENT_PER_ACCEPTED + self.accepted.sqrt() * SENT_PER_ROOT + PROBES)
            / MEMORY.as_secs_f64()
    }
}

impl Default for Throttle {
    fn default() -> Self {
        let (accepted, refused, refused_at, turns, waiting, first_attempt, front) = Default::default();
        let state = Mutex::new(State { at: Instant::now(), accepted, refused, refused_at, turns, waiting });
        Self { state, first_attempt, front }
    }
}

impl Throttle {
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut state.at, now);
        let fade = (-passed.div_duration_f64(MEMORY)).exp();
        state.accepted *= fade;
        state.refused *= fade;
        let per_s = state.per_s();
        state.turns = (state.turns + per_s * passed.as_secs_f64()).min(1.0 + per_s * BURST.as_secs_f64());
        state
    }

    pub fn line(&self) -> Option<Line> {
        let state = self.state();
        (state.waiting > 0 || state.refused > PROBES + STRAY_SHARE * state.accepted)
            .then(|| Line { waiting: state.waiting, per_s: state.per_s() })
    }

    pub fn is_calm(&self) -> bool {
        self.state.lock().refused_at.is_none_or(|at| at.elapsed() > CALM_AFTER)
    }

    pub async fn wait_in_line(&self, is_retry: bool) {
        self.state.lock().waiting += 1;
        scopeguard::defer!(self.state.lock().waiting -= 1);
        let _oldest = OptionFuture::from((!is_retry).then(|| self.first_attempt.lock())).await;
        let _next = self.front.lock().await;
        let wait = {
            let state = self.state();
            Duration::from_secs_f64((1.0 - state.turns).max(0.0) / state.per_s())
        };
        // Even a timer of no length would take a millisecond.
        if !wait.is_zero() {
            sleep(wait).await;
        }
        self.state().turns -= 1.0;
    }

    pub fn note(&self, is_refused: bool) {
        let mut state = self.state();
        if is_refused {
            (state.refused, state.refused_at) = (state.refused + 1.0, Some(state.at));
        } else {
            state.accepted += 1.0;
        }
    }
}
