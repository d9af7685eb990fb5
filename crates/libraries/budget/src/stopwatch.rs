//! The CPU time of a stretch of work on one thread.
//!
//! The thread's CPU clock is a system call, and two of those are a tenth of a small transaction. So a short stretch
//! counts as its length. A longer one may have lost its core, and counts as no more than the thread has used since a
//! reading that was at most a millisecond old at its start.

use std::cell::Cell;
use std::time::{Duration, Instant};

use nix::time::ClockId;

const SHORT: Duration = Duration::from_micros(150);
const READING_AGE_MAX: Duration = Duration::from_millis(1);

thread_local! {
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

pub struct Stopwatch {
    started: Instant,
    earlier_cpu: Duration,
}

pub fn thread_cpu() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("threads have a CPU clock").into()
}

fn read(now: Instant) -> Duration {
    let cpu = thread_cpu();
    READING.set(Some((now, cpu)));
    cpu
}

impl Stopwatch {
    #[inline(never)]
    pub fn start(now: Instant) -> Self {
        let recent = READING.get().filter(|(at, _)| now.saturating_duration_since(*at) < READING_AGE_MAX);
        Self { started: now, earlier_cpu: recent.map_or_else(|| read(now), |(_, cpu)| cpu) }
    }

    #[inline(never)]
    pub fn stop(self) -> Duration {
        let now = Instant::now();
        let length = now - self.started;
        if length < SHORT { length } else { length.min(read(now) - self.earlier_cpu) }
    }
}
