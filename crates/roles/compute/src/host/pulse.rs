//! The counts for a heartbeat, which must not wait for the lock on the list of databases.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_wire::fleet::Vitals;

#[derive(Default)]
pub struct Pulse {
    pub listed: AtomicUsize,
    pub waking: AtomicUsize,
    /// A running estimate of the p99 of wakes.
    slow_wake_us: AtomicUsize,
}

impl Pulse {
    /// Steps up by 99 times as much as it steps down, so it levels off where one wake in a hundred is slower.
    pub fn note_wake(&self, took: Duration) {
        let (estimate, took_us) = (self.slow_wake_us.load(Relaxed), took.as_micros() as usize);
        let next = if took_us > estimate {
            took_us.min(estimate + estimate / 2 + 10_000)
        } else {
            estimate - estimate / 200
        };
        self.slow_wake_us.store(next, Relaxed);
    }

    pub fn vitals(&self, databases_max: usize) -> Vitals {
        let (databases, waking) = (self.listed.load(Relaxed), self.waking.load(Relaxed));
        let pressure = 1000 * databases / databases_max.max(1);
        Vitals {
            databases: databases as u64,
            pressure: pressure.min(1000) as u16,
            waking: waking as u64,
            wake_p99_ms: (self.slow_wake_us.load(Relaxed) / 1000) as u32,
            ..Vitals::default()
        }
    }
}
