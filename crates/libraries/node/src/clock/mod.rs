//! This process's time, and how sure it is of that. [`crate::timekeeping`] sets it.

pub mod bystanders;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use parking_lot::Mutex;
use tidewell_core::Timestamp;
use tokio::sync::SetOnce;

use crate::clock::bystanders::Bystanders;

pub(crate) struct Clock {
    /// By the wall clock at the start. Leads and corrections count from this.
    pub(crate) booted_at_us: i64,
    pub(crate) is_set: SetOnce<()>,
    /// More than one clock has spoken for the time, or the catalog has only one.
    pub(crate) is_sure: AtomicBool,
    /// By the last reading of a majority.
    pub(crate) is_disputed: AtomicBool,
    pub(crate) held_jump_ms: AtomicI64,
    pub(crate) bystanders: Mutex<Bystanders>,
}

impl Clock {
    pub fn start() -> Self {
        let clock = Self {
            booted_at_us: Timestamp::booted_at_us(),
            is_set: SetOnce::new(),
            is_sure: false.into(),
            is_disputed: false.into(),
            held_jump_ms: 0.into(),
            bystanders: Mutex::default(),
        };
        clock.correct_by(0);
        clock
    }

    pub(crate) fn uncorrected_ms(&self) -> i64 {
        Timestamp::if_booted_at(self.booted_at_us).0 as i64
    }

    pub(crate) fn correct_by(&self, ms: i64) {
        Timestamp::set_booted_at(self.booted_at_us + ms * 1000);
    }

    pub fn is_set(&self) -> bool {
        self.is_set.initialized()
    }

    pub(crate) fn sure_time(&self) -> Option<Timestamp> {
        self.is_sure.load(Relaxed).then(Timestamp::now)
    }

    pub(crate) fn lead_of(&self, time: Timestamp) -> i64 {
        time.0 as i64 - self.uncorrected_ms()
    }
}
