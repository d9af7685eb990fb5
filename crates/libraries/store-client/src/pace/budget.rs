//! Keeps a failing store from being sent much more than a healthy one.
//!
//! Retries come from a token bucket, which successes and time fill.

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

const RETRIES_MAX: f64 = 100.0;
const RETRIES_PER_S: f64 = 10.0;

pub(crate) struct Budget(Mutex<State>);

struct State {
    at: Instant,
    retries: f64,
}

impl Default for Budget {
    fn default() -> Self {
        Self(Mutex::new(State { at: Instant::now(), retries: RETRIES_MAX }))
    }
}

impl Budget {
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut state.at, now);
        state.retries = RETRIES_MAX.min(state.retries + passed.as_secs_f64() * RETRIES_PER_S);
        state
    }

    pub fn take_retry(&self) -> bool {
        let mut state = self.state();
        let has_one = state.retries >= 1.0;
        state.retries -= f64::from(u8::from(has_one));
        has_one
    }

    /// Whether the store has been failing much.
    pub fn is_low(&self) -> bool {
        self.state().retries <= RETRIES_MAX / 2.0
    }

    pub fn note_success(&self) {
        self.state().retries += 1.0;
    }
}
