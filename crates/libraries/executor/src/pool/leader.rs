//! What a thread with no task does.
//!
//! One *leads*: it waits on the sockets. When they make tasks ready it runs those itself, and nobody leads meanwhile, so what
//! arrives in that time forms the next batch. Any other sleeps.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::thread;
use std::time::Instant;

use parking_lot::MutexGuard;

use super::Pool;
use super::help::WATCH_EVERY;
use super::state::Locked;

impl Pool {
    pub(super) fn spins(&self) -> bool {
        !self.spin_max.is_zero() && self.may_spin.load(Relaxed) && self.haste.is_common()
    }

    pub(super) fn wait_for_tasks(&self) {
        let mut state = self.state.lock();
        if !state.is_led {
            self.lead(state);
        } else if state.queue.is_empty() {
            let this = thread::current();
            state.asleep.push(this.clone());
            state.awake -= 1;
            while state.asleep.iter().any(|thread| thread.id() == this.id()) {
                MutexGuard::unlocked(&mut state, thread::park);
            }
            // It was woken because nobody was leading.
            if !state.is_led {
                self.lead(state);
            }
        }
    }

    /// Polls the sockets at least once, and until a task is ready.
    pub(super) fn lead(&self, mut state: Locked<'_>) {
        (state.is_led, state.led_at) = (true, Instant::now());
        let (is_behind, began) = (!state.queue.is_empty(), state.led_at);
        // A busy pool lets it ring instead: once a millisecond costs less than twice for each message.
        if state.is_quiet && !is_behind && state.awake == 1 && state.hogs.is_empty() {
            self.alarm.clear();
        }
        MutexGuard::unlocked(&mut state, || match is_behind {
            true => _ = self.look(),
            false if self.spins() => self.spin.lock().wait(|| self.look(), || self.sleep_on_sockets()),
            false => self.sleep_on_sockets(),
        });
        (state.is_led, state.led_at, state.leader) = (false, Instant::now(), None);
        state.is_quiet = state.led_at - began > WATCH_EVERY;
        self.alarm.set(WATCH_EVERY);
    }

    /// Polls the sockets without waiting, and gives whether any task is ready.
    fn look(&self) -> bool {
        self.reactor.block_on(tokio::task::yield_now());
        self.has_tasks.get()
    }

    fn sleep_on_sockets(&self) {
        self.reactor.block_on(poll_fn(|context| {
            let mut state = self.state.lock();
            state.leader = state.queue.is_empty().then(|| context.waker().clone());
            if state.leader.is_some() { Poll::Pending } else { Poll::Ready(()) }
        }));
    }
}
