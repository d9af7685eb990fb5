//! One budget for the records that all databases hold in memory.
//!
//! Past half of it, the largest holders are told to make checkpoints, and the cache makes way for
//! the records. If checkpoints can't keep up, ingest stops, and the
//! records wait on the log nodes, which in turn slow the writers. The last quarter is kept for databases whose
//! readers are waiting, and no database may take more than half.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewell_layer_writer::Backlog;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::server::Server;

const RECLAIM_PAUSE: Duration = Duration::from_millis(250);
/// How often the cache is told what the records take, while that is under half.
const SHARE_PAUSE: Duration = Duration::from_secs(1);

pub struct Memory(Arc<Totals>);

#[derive(Default)]
struct Totals {
    budget: usize,
    held: AtomicUsize,
    unuploaded: AtomicUsize,
    over_half: Notify,
}

/// One database's part of the totals.
pub struct Share {
    totals: Arc<Totals>,
    held: AtomicUsize,
    unuploaded: AtomicUsize,
}

impl Memory {
    pub fn new(budget: usize) -> Self {
        Self(Arc::new(Totals { budget, ..Totals::default() }))
    }

    pub fn share(&self) -> Share {
        Share { totals: self.0.clone(), held: AtomicUsize::new(0), unuploaded: AtomicUsize::new(0) }
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held.load(Relaxed)
    }

    pub fn unuploaded_bytes(&self) -> usize {
        self.0.unuploaded.load(Relaxed)
    }

    pub fn permille(&self) -> u16 {
        (self.held_bytes().saturating_mul(1000) / self.0.budget).min(1000) as u16
    }

    /// Whether a database may fetch more records.
    pub fn admits(&self, share: &Share, awaited: bool) -> bool {
        let (total, own, budget) = (self.held_bytes(), share.held.load(Relaxed), self.0.budget);
        if awaited { total < budget || own == 0 } else { total < budget * 3 / 4 && own < budget / 2 }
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

    pub fn set(&self, backlog: &Backlog) {
        let change = |own: &AtomicUsize, total: &AtomicUsize, to: usize| {
            total.fetch_add(to, Relaxed);
            total.fetch_sub(own.swap(to, Relaxed), Relaxed)
        };
        change(&self.unuploaded, &self.totals.unuploaded, backlog.unuploaded_bytes);
        if change(&self.held, &self.totals.held, backlog.memory_bytes) > self.totals.budget / 2 {
            self.totals.over_half.notify_one();
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(&Backlog::default());
    }
}

/// Keeps the total near half the budget, for as long as the process runs.
pub async fn reclaim(server: &Server) -> ! {
    let totals = &server.memory.0;
    let mut share = server.store.share();
    loop {
        let mut excess = server.memory.held_bytes().saturating_sub(totals.budget / 2);
        share.set(server.memory.held_bytes() as u64);
        server.store.tidy_warm_ups(|database| server.attached(database).is_some());
        if excess == 0 {
            timeout(SHARE_PAUSE, totals.over_half.notified()).await.ok();
            continue;
        }
        let mut databases = server.all_attached();
        databases.sort_by_cached_key(|database| std::cmp::Reverse(database.share.held.load(Relaxed)));
        let outage = server.turns.outage().is_some();
        for database in databases {
            if excess == 0 {
                break;
            }
            // One whose uploads fail will free nothing, so others have to, unless theirs would fail too.
            if outage || database.upload_failure().is_none() {
                excess = excess.saturating_sub(database.share.held.load(Relaxed));
            }
            database.demand(|demands| demands.memory_pressure = true);
        }
        tokio::time::sleep(RECLAIM_PAUSE).await;
    }
}
