//! What a stream holds, and how it waits.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::Position;
use tokio::time::{Instant, timeout};

use crate::claim::{Shape, Table};
use crate::member::{State, Step};
use crate::order::Order;

/// How often a waiter looks for those that have lapsed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Other writers go on lining up for so long after a concurrent transaction, so that the next finds them in line.
const USED_FOR: Duration = Duration::from_secs(5);
/// With so many members, a whole request goes straight to the write lock, whose line knows how to turn a crowd away.
const MEMBERS_MAX: usize = 1024;

/// One database's. It takes no memory until a concurrent transaction begins.
#[derive(Default)]
pub struct Claims {
    is_used: AtomicBool,
    shared: OnceLock<Arc<Mutex<Shared>>>,
}

struct Shared {
    order: Order,
    used_at: Instant,
}

impl Claims {
    /// Whether a concurrent transaction may be open, or has lately begun.
    #[inline]
    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// Due before a concurrent transaction takes its snapshot.
    pub fn begin(&self) -> Ticket {
        let now = Instant::now();
        let shared =
            self.shared.get_or_init(|| Mutex::new(Shared { order: Order::default(), used_at: now }).into());
        let mut locked = shared.lock();
        locked.used_at = now;
        self.is_used.store(true, Relaxed);
        Ticket { shared: shared.clone(), slot: locked.order.join(false, now) }
    }

    /// For a request that writes only under the lock. `None` if it has no need to line up.
    pub fn join(&self) -> Option<Ticket> {
        let (shared, now) = (self.shared.get()?, Instant::now());
        let Shared { order, used_at } = &mut *shared.lock();
        if order.stepwise.is_empty() && now >= *used_at + USED_FOR {
            self.is_used.store(false, Relaxed);
            return None;
        }
        (order.members.len() < MEMBERS_MAX)
            .then(|| Ticket { shared: shared.clone(), slot: order.join(true, now) })
    }
}

/// A transaction's claims and its place. Dropping it gives them up.
pub struct Ticket {
    shared: Arc<Mutex<Shared>>,
    slot: usize,
}

impl Ticket {
    fn with<T>(&self, work: impl FnOnce(&mut Order, usize) -> T) -> T {
        work(&mut self.shared.lock().order, self.slot)
    }

    /// Makes a request's claims, and waits until it may run. The holder of the write lock must not wait here.
    pub async fn line_up(&self, step: Step) {
        let asked_at = Instant::now();
        let changed = self.with(|order, slot| {
            order.step(slot, step, asked_at);
            (!order.may_go_on(slot, asked_at, asked_at)).then(|| order.members[slot].changed.clone())
        });
        let Some(changed) = changed else { return };
        loop {
            _ = timeout(LOOK_EVERY, changed.notified()).await;
            if self.with(|order, slot| order.may_go_on(slot, asked_at, Instant::now())) {
                return;
            }
        }
    }

    /// For a request of the write lock's holder.
    pub fn go_on(&self) {
        self.with(|order, slot| order.members[slot].state = State::Running);
    }

    /// Whether the running request is likely to be told something else on a snapshot after this one.
    pub fn has_news(&self, snapshot: Position) -> bool {
        self.with(|Order { members, recent, .. }, slot| {
            let member = &members[slot];
            let mut told = member.asked.iter().filter(|claim| !claim.told.is_empty());
            member.is_active
                && told.any(|it| {
                    member.has_met_writer || recent.changed_at(it).max(recent.unlisted_at) > snapshot
                })
        })
    }

    /// Due when a request leaves its transaction open.
    pub fn pause(&self, holds_lock: bool) {
        self.with(|order, slot| order.pause(slot, holds_lock, Instant::now()));
    }

    /// The transaction can't commit any more, so nobody need wait for it.
    pub fn withdraw(&self) {
        self.with(Order::withdraw);
    }

    pub fn note_commit(&self, position: Position) {
        self.with(|order, slot| order.members[slot].committed_at = Some(position));
    }

    /// The answer to such a statement has changed.
    pub fn note_conflict(&self, shape: Shape) {
        self.with(|order, _| order.recent.note_conflict(shape));
    }

    /// A rowid above `floor`, in the convoy's order. `None` if there is no such number.
    pub fn reserve(&self, table: Table, floor: i64) -> Option<i64> {
        self.with(|order, slot| order.reserve(slot, table, floor))
    }

    /// A row has a rowid of its statement's own choosing.
    pub fn note_rowid(&self, table: Table, rowid: i64) {
        self.with(|order, slot| order.note_rowid(slot, table, rowid));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.with(Order::leave);
    }
}
