//! One timer for all machines. It sleeps for as long as none has a deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Deadlines are rounded up to this, so that what many machines send on theirs shares a write.
const GRAIN_MS: u64 = 3;

pub struct Timers {
    epoch: Instant,
    due: Mutex<BTreeMap<u64, Vec<u64>>>,
    sooner: Notify,
}

impl Timers {
    pub fn new() -> Self {
        Self { epoch: Instant::now(), due: Mutex::default(), sooner: Notify::new() }
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    pub fn set(&self, at: Duration, tag: u64) {
        let at_ms = (at.as_millis() as u64 + 1).next_multiple_of(GRAIN_MS);
        let mut due = self.due.lock();
        if due.first_key_value().is_none_or(|(first, _)| at_ms < *first) {
            self.sooner.notify_one();
        }
        due.entry(at_ms).or_default().push(tag);
    }

    /// Waits for the next tags whose time has come.
    pub async fn expired(&self) -> Vec<u64> {
        loop {
            let first = self.due.lock().first_key_value().map(|(at_ms, _)| *at_ms);
            match first.map(Duration::from_millis) {
                Some(at) if at <= self.now() => return self.due.lock().pop_first().unwrap_or_default().1,
                Some(at) => drop(tokio::time::timeout_at(self.epoch + at, self.sooner.notified()).await),
                None => self.sooner.notified().await,
            }
        }
    }
}

/// The times for which one machine's timer is set, soonest first. One that is forgotten costs only a needless tick.
#[derive(Default)]
pub struct Alarms([Duration; 3]);

impl Alarms {
    /// Gives whether `at` needs a timer. It doesn't if one rings by then, since the machine is asked again after each.
    pub fn note(&mut self, at: Duration, now: Duration) -> bool {
        if self.0.iter().any(|alarm| now < *alarm && *alarm <= at) {
            return false;
        }
        if self.0[0] > now {
            self.0.rotate_right(1);
        }
        self.0[0] = at;
        true
    }
}

#[test]
fn a_far_alarm_still_serves_after_a_near_one_has_rung() {
    let mut alarms = Alarms::default();
    let notes = [(150, 0), (160, 1), (5, 1), (170, 20), (300, 150), (150, 150), (150, 151)];
    let needed = notes.map(|(at, now)| alarms.note(Duration::from_millis(at), Duration::from_millis(now)));
    assert_eq!(needed, [true, false, true, false, true, true, true]);
}
