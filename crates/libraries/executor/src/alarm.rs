//! A timer that one thread waits for, and others set and clear without waking it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

/// All but [`Alarm::wait`] must be called under one lock.
pub struct Alarm {
    timer: TimerFd,
    is_set: AtomicBool,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            timer: TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?,
            is_set: false.into(),
        })
    }

    /// One that is set already keeps its time.
    pub fn set(&self, after: Duration) {
        if !self.is_set.swap(true, Relaxed) {
            self.wind(after);
        }
    }

    pub fn clear(&self) {
        if self.is_set.swap(false, Relaxed) {
            self.wind(Duration::ZERO);
        }
    }

    /// Returns when it rings, or on a signal. It counts as set until [`Alarm::note_rung`].
    pub fn wait(&self) {
        _ = nix::unistd::read(&self.timer, &mut [0; 8]);
    }

    pub fn note_rung(&self) {
        self.is_set.store(false, Relaxed);
    }

    fn wind(&self, after: Duration) {
        self.timer
            .set(Expiration::OneShot(after.into()), TimerSetTimeFlags::empty())
            .expect("the timer is open");
    }
}
