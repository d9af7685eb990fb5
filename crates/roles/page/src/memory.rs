//! One budget for the records that all databases hold in memory.
//!
//! Past half of it, those that have held the most for longest are told to make checkpoints, and the cache makes way for
//! the records. If checkpoints can't keep up, ingest stops, and the
//! records wait on the log nodes, which in turn slow the writers. The last quarter is kept for databases whose
//! readers are waiting, and no database may take more than half unless its own are.
//!
//! A database whose uploads fail while the store is well is *stuck*, and frees nothing. All those together get no more than
//! one database would, and never the last quarter. Large ones stop an eighth sooner, so that one heavy writer can't
//! hold up the readers of all the small ones. The others share what is left as if it were the whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::Position;
use tidewell_layer_writer::Backlog;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Records that take less than this are loaded at once, as those of every settled head are.
const LOAD_BYTES_MIN: usize = 1 << 20;
const LOAD_PAUSE: Duration = Duration::from_millis(20);
/// Records count as this much older than they are, so that a burst goes by its size.
const AGE_MIN: Duration = Duration::from_secs(1);

pub struct Memory(Arc<Totals>);

#[derive(Default)]
struct Totals {
    budget: usize,
    held: AtomicUsize,
    unuploaded: AtomicUsize,
    /// The part of `held` that stuck databases have.
    stuck: AtomicUsize,
    /// Held from a load's look at the totals until it is in them.
    loading: Mutex<()>,
    over_half: Notify,
}

/// One database's part of the totals.
pub struct Share {
    totals: Arc<Totals>,
    held: AtomicUsize,
    unuploaded: AtomicUsize,
    /// While it is stuck, its part of that total.
    stuck: Mutex<Option<usize>>,
    /// Its last checkpoint's position, and when that was first seen.
    checkpointed: Mutex<(Position, Instant)>,
}

impl Memory {
    pub fn new(budget: usize) -> Self {
        Self(Arc::new(Totals { budget, ..Totals::default() }))
    }

    pub fn share(&self) -> Share {
        Share {
            totals: self.0.clone(),
            held: AtomicUsize::new(0),
            unuploaded: AtomicUsize::new(0),
            stuck: Mutex::new(None),
            checkpointed: Mutex::new((Position(0), Instant::now())),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held.load(Relaxed)
    }

    pub fn unuploaded_bytes(&self) -> usize {
        self.0.unuploaded.load(Relaxed)
    }

    /// What is held beyond half the budget.
    pub fn excess_bytes(&self) -> usize {
        self.held_bytes().saturating_sub(self.0.budget / 2)
    }

    pub async fn until_over_half(&self) {
        self.0.over_half.notified().await;
    }

    pub fn permille(&self) -> u16 {
        (self.held_bytes().saturating_mul(1000) / self.0.budget).min(1000) as u16
    }

    /// Whether a database may take in more records. In an outage nobody is more stuck than the rest, but the last eighth
    /// is still kept for small ones.
    pub fn admits(&self, share: &Share, awaited: bool, is_outage: bool) -> bool {
        let (total, own, budget) = (self.held_bytes(), share.held.load(Relaxed), self.0.budget);
        let stuck = if is_outage { 0 } else { self.0.stuck.load(Relaxed) };
        let is_stuck = !is_outage && share.is_stuck();
        match (awaited, is_stuck) {
            (true, true) => {
                let eighths = if share.is_large() { 5 } else { 6 };
                own == 0 || total < budget && stuck < budget * eighths / 8
            }
            (true, false) if is_outage && share.is_large() => total < budget * 7 / 8,
            (true, false) => own == 0 || total < budget,
            (false, true) => total < budget * 3 / 4 && stuck < budget / 2,
            (false, false) => {
                total.saturating_sub(stuck) < budget.saturating_sub(stuck) * 3 / 4 && own < budget / 2
            }
        }
    }

    /// Waits for room for the records of a head that is being loaded, and counts them.
    pub async fn reserve(&self, share: &Share, bytes: usize) {
        let is_taken = || {
            let _loading = self.0.loading.lock();
            let (total, stuck, budget) = (self.held_bytes(), self.0.stuck.load(Relaxed), self.0.budget);
            // Below half, nobody is told to make room, so there would never be more.
            let has_room = total + bytes <= budget * 3 / 4
                || total.saturating_sub(stuck) <= budget.saturating_sub(stuck) / 2;
            has_room.then(|| share.set(&Backlog { memory_bytes: bytes, ..Backlog::default() })).is_some()
        };
        if bytes >= LOAD_BYTES_MIN {
            share.set(&Backlog::default());
            while !is_taken() {
                tokio::time::sleep(LOAD_PAUSE).await;
            }
        }
    }
}

impl Share {
    pub fn held_bytes(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn unuploaded_bytes(&self) -> usize {
        self.unuploaded.load(Relaxed)
    }

    /// Whether a checkpoint of its own would do much for a server that is short of memory.
    pub fn is_large(&self) -> bool {
        self.held_bytes() >= self.totals.budget / 256
    }

    /// Its bytes times their age, which says who should make room. By size alone, many quiet databases would keep their
    /// records for ever, and leave the busy ones to make ever smaller checkpoints.
    pub fn burden(&self) -> u128 {
        self.held_bytes() as u128 * (self.checkpointed.lock().1.elapsed() + AGE_MIN).as_millis()
    }

    pub fn set(&self, backlog: &Backlog) {
        let mut checkpointed = self.checkpointed.lock();
        if checkpointed.0 != backlog.checkpointed || self.held_bytes() == 0 {
            *checkpointed = (backlog.checkpointed, Instant::now());
        }
        drop(checkpointed);
        let change = |own: &AtomicUsize, total: &AtomicUsize, to: usize| {
            total.fetch_add(to, Relaxed);
            total.fetch_sub(own.swap(to, Relaxed), Relaxed)
        };
        change(&self.unuploaded, &self.totals.unuploaded, backlog.unuploaded_bytes);
        change(&self.held, &self.totals.held, backlog.memory_bytes);
        if self.totals.held.load(Relaxed) > self.totals.budget / 2 {
            self.totals.over_half.notify_one();
        }
        self.count_stuck(|is_stuck| is_stuck);
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.lock().is_some()
    }

    pub fn set_stuck(&self, is_stuck: bool) {
        self.count_stuck(|_| is_stuck);
    }

    fn count_stuck(&self, is_stuck: impl FnOnce(bool) -> bool) {
        let mut stuck = self.stuck.lock();
        let now = is_stuck(stuck.is_some()).then(|| self.held_bytes());
        if now != *stuck {
            self.totals.stuck.fetch_add(now.unwrap_or(0), Relaxed);
            self.totals.stuck.fetch_sub(std::mem::replace(&mut *stuck, now).unwrap_or(0), Relaxed);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(&Backlog::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_quiet_database_makes_room_before_a_larger_one_that_has_just_had_a_checkpoint() {
        let memory = Memory::new(1 << 30);
        let [quiet, busy] = [(); 2].map(|()| memory.share());
        let holding = |mb: usize, at| Backlog {
            memory_bytes: mb << 20,
            checkpointed: Position(at),
            ..Backlog::default()
        };
        quiet.set(&holding(2, 0));
        busy.set(&holding(12, 0));
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(busy.burden() > quiet.burden());
        busy.set(&holding(1, 5));
        tokio::time::sleep(Duration::from_secs(4)).await;
        busy.set(&holding(12, 5));
        assert!(busy.burden() < quiet.burden());
    }
}
