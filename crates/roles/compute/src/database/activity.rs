//! The requests in progress on one database: what admits them, what keeps it awake, and what it is billed for.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewell_wire::compute::ComputeError;
use tidewell_wire::row::Usage;
use tokio::time::Instant;

use super::commons::Commons;
use crate::claim::Claim;
use crate::failure;
use crate::ownership::Event;

const REQUESTS_MAX: u32 = 2048;
const BACKLOG_REQUESTS: u32 = 8;
const BUFFERED_BYTES_MAX: usize = 256 << 20;
/// A database that buffers less is served even when the process's budget is spent.
const BUFFERED_BYTES_SMALL: usize = 1 << 20;

pub struct Activity {
    requests: u32,
    admitted: u64,
    /// Each request holds the one that was here when it entered.
    cohort: Arc<()>,
    earlier_cohort: Weak<()>,
    /// When `requests` last left or reached zero.
    since: Instant,
    buffered_bytes: usize,
    /// The claim's total, without the stretch of work that is under way.
    usage: Usage,
}

impl Activity {
    pub fn new() -> Self {
        Self {
            requests: 0,
            admitted: 0,
            cohort: Arc::default(),
            earlier_cohort: Weak::new(),
            since: Instant::now(),
            buffered_bytes: 0,
            usage: Usage::default(),
        }
    }

    /// A request that `continues` a held stream passes every limit, since it may be the one that frees the rest.
    pub fn enter(
        &mut self,
        claim: &Claim,
        commons: &Commons,
        continues: bool,
    ) -> Result<Arc<()>, ComputeError> {
        claim.ownership.admit(continues)?;
        if !continues {
            if self.requests >= REQUESTS_MAX {
                return Err(failure::overloaded(format_args!(
                    "the database has {REQUESTS_MAX} requests in progress"
                )));
            }
            let spent = || commons.buffered_bytes.load(Relaxed) > claim.context.pools.buffer_bytes;
            if self.buffered_bytes > BUFFERED_BYTES_MAX
                || (self.buffered_bytes > BUFFERED_BYTES_SMALL && spent())
            {
                return Err(failure::overloaded(
                    "the database has too many large requests or unread answers",
                ));
            }
        }
        if self.requests == 0 {
            self.since = Instant::now();
        }
        self.requests += 1;
        self.admitted += 1;
        if std::mem::replace(&mut self.usage.wakes, 1) == 0 {
            claim.ownership.note(Event::Requested);
        }
        Ok(self.cohort.clone())
    }

    /// Gives what lasts until the requests in progress have left. While it lasts, further calls give the same.
    pub fn present_requests(&mut self) -> Weak<()> {
        if self.earlier_cohort.strong_count() == 0 {
            self.earlier_cohort = Arc::downgrade(&std::mem::take(&mut self.cohort));
        }
        self.earlier_cohort.clone()
    }

    pub fn leave(&mut self) {
        self.requests -= 1;
        if self.requests == 0 {
            let now = Instant::now();
            self.usage.active_us += (now - std::mem::replace(&mut self.since, now)).as_micros() as u64;
        }
    }

    pub fn buffer(&mut self, commons: &Commons, added: usize, removed: usize) {
        self.buffered_bytes = self.buffered_bytes + added - removed;
        commons.buffered_bytes.fetch_add(added.wrapping_sub(removed), Relaxed);
    }

    /// When the last request ended, unless one is in progress.
    pub fn idle_since(&self) -> Option<Instant> {
        (self.requests == 0).then_some(self.since)
    }

    pub fn has_backlog(&self) -> bool {
        self.requests >= BACKLOG_REQUESTS
    }

    /// How many requests have entered since the wake.
    pub fn admitted(&self) -> u64 {
        self.admitted
    }

    pub fn usage(&self) -> Usage {
        let under_way = if self.requests == 0 { Duration::ZERO } else { self.since.elapsed() };
        Usage { active_us: self.usage.active_us + under_way.as_micros() as u64, ..self.usage }
    }
}
