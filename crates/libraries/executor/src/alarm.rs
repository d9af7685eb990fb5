//! A timer that one thread waits for, and others set and clear without waking it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

/// All but [`Alarm::wait`] must be called under one lock.
pub struct Alarm {
    timer: OwnedFd,
    is_set: AtomicBool,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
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
        _ = rustix::io::read(&self.timer, &mut [0; 8]);
    }

    pub fn note_rung(&self) {
        self.is_set.store(false, Relaxed);
    }

    fn wind(&self, after: Duration) {
        let it_value = after.try_into().expect("the wait is short");
        let time = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &time).expect("the timer is open");
    }
}
