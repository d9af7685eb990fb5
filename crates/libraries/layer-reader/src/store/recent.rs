//! The latest reads of the store, from which a slow request's trace is made.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_core::activity::StoreRead;

use crate::scheduler::Request;

const READS_MAX: usize = 16 << 10;

pub struct Read {
    pub request: Request,
    pub joined: Instant,
    pub sent: Instant,
    pub ended: Instant,
    pub succeeded: bool,
}

/// In the order in which they ended.
#[derive(Default)]
pub struct RecentReads(Mutex<VecDeque<Read>>);

impl RecentReads {
    pub fn note(&self, read: Read) {
        let mut reads = self.0.lock();
        if reads.len() == READS_MAX {
            reads.pop_front();
        }
        reads.push_back(read);
    }

    /// A database's reads that ended in the last `span`, with times counted from its start.
    pub fn of(&self, database: DatabaseId, span: Duration) -> Vec<StoreRead> {
        let (now, reads) = (Instant::now(), self.0.lock());
        let within = reads.iter().rev().take_while(|read| now.duration_since(read.ended) <= span);
        let describe = |read: &Read| StoreRead {
            start: span.saturating_sub(now.duration_since(read.joined)),
            queued: read.sent - read.joined,
            took: read.ended - read.sent,
            bytes: read.request.bytes,
            class: read.request.class,
            succeeded: read.succeeded,
        };
        within.filter(|read| read.request.database == database).map(describe).collect()
    }
}
