//! Keeps a store in trouble from being sent more than a healthy one.
//!
//! Retries come from a token bucket, which successes and time fill. And while the store throttles, requests of every
//! kind are held back at random, so that it is sent only half as many again as it accepts.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::Fault;

const RETRIES_MAX: f64 = 100.0;
const RETRIES_PER_S: f64 = 10.0;
/// How quickly the counts of requests fade.
const MEMORY: Duration = Duration::from_millis(500);
/// What may be sent for each request that was accepted. The excess finds out when the store takes more again.
const SENT_PER_ACCEPTED: f64 = 1.5;
/// What may be sent within `MEMORY` when none is accepted.
const PROBES: f64 = 3.0;
/// No read is hedged for this long after the store has throttled one.
const CALM_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Budget(Mutex<State>);

struct State {
    at: Instant,
    retries: f64,
    /// Requests that have ended, those held back included.
    offered: f64,
    accepted: f64,
    throttled_at: Option<Instant>,
}

/// Why a request may not be sent now.
pub(crate) enum Held {
    Throttled,
    NoRetries,
}

impl Default for Budget {
    fn default() -> Self {
        let at = Instant::now();
        Self(Mutex::new(State { at, retries: RETRIES_MAX, offered: 0.0, accepted: 0.0, throttled_at: None }))
    }
}

impl Budget {
    fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        let mut state = self.0.lock();
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut state.at, now);
        let fade = (-passed.div_duration_f64(MEMORY)).exp();
        state.offered *= fade;
        state.accepted *= fade;
        state.retries = RETRIES_MAX.min(state.retries + passed.as_secs_f64() * RETRIES_PER_S);
        state
    }

    pub fn admit(&self, is_retry: bool) -> Result<(), Held> {
        let mut state = self.state();
        let allowed = state.accepted * SENT_PER_ACCEPTED + PROBES;
        if state.offered > allowed && !rand::random_bool(allowed / state.offered) {
            state.offered += 1.0;
            return Err(Held::Throttled);
        }
        if is_retry && state.retries < 1.0 {
            return Err(Held::NoRetries);
        }
        state.retries -= f64::from(u8::from(is_retry));
        Ok(())
    }

    /// Whether the store is neither throttling nor failing much.
    pub fn allows_hedges(&self) -> bool {
        let state = self.state();
        state.retries > RETRIES_MAX / 2.0 && state.throttled_at.is_none_or(|at| state.at - at > CALM_AFTER)
    }

    pub fn note(&self, fault: Option<&Fault>) {
        let mut state = self.state();
        state.offered += 1.0;
        match fault {
            Some(Fault::Throttled) => state.throttled_at = Some(state.at),
            _ => state.accepted += 1.0,
        }
        state.retries += f64::from(u8::from(fault.is_none_or(Fault::is_answer)));
    }
}
