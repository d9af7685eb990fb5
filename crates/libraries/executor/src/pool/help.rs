//! Brings in another thread, for one that has fallen behind, blocks or is stuck.
//!
//! A watchdog calls for help on behalf of a thread that is stuck inside a single task. If that lasts, the thread stops
//! counting as one of the pool's. After 20 s it gets only the CPU time that nobody else wants, and it ends when its task returns.

use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};

use super::state::{Locked, State, wake_leader};
use super::{DESK, Pool, RUNNING};

pub(super) const WATCH_EVERY: Duration = Duration::from_millis(1);
/// Further blocked threads get no stand-in.
pub(super) const BLOCKED_MAX: usize = 512;

impl Pool {
    pub(super) fn has_room(&self, state: &State) -> bool {
        state.awake < self.awake_max + state.blocked.max(state.stuck).min(BLOCKED_MAX)
    }

    /// Has another thread see to the queue and the sockets, if one may.
    pub(super) fn get_help(self: &Arc<Self>, mut state: Locked<'_>) {
        if state.is_led {
            if !state.queue.is_empty() {
                wake_leader(state);
            }
        } else if self.has_room(&state) {
            state.awake += 1;
            let helper = state.asleep.pop();
            drop(state);
            match helper {
                Some(helper) => helper.unpark(),
                None if self.add_thread().is_ok() => {}
                None => self.state.lock().awake -= 1,
            }
        }
    }

    pub(super) fn watch(self: &Arc<Self>) {
        loop {
            self.alarm.wait();
            let mut state = self.state.lock();
            self.alarm.note_rung();
            state.find_stuck();
            let unchanged_for = state.led_at.elapsed();
            let is_neglected = !state.is_led || !state.queue.is_empty();
            if is_neglected || state.awake > 1 {
                self.alarm.set(WATCH_EVERY);
            }
            if is_neglected && unchanged_for > WATCH_EVERY {
                self.get_help(state);
            }
        }
    }
}

/// Runs work that can't yield for a long while. Its thread first hands its other duties to another, on this executor
/// as on tokio's.
pub fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    let running = RUNNING.replace(ptr::null());
    let Some(pool) = Pool::current().filter(|_| !running.is_null()) else {
        let has_others = |runtime: Handle| runtime.runtime_flavor() == RuntimeFlavor::MultiThread;
        return if Handle::try_current().is_ok_and(has_others) {
            tokio::task::block_in_place(work)
        } else {
            work()
        };
    };
    let mut state = pool.state.lock();
    DESK.with(|desk| state.clear(&mut desk.held.lock()));
    state.blocked += 1;
    pool.get_help(state);
    let result = work();
    pool.state.lock().blocked -= 1;
    RUNNING.set(running);
    result
}
