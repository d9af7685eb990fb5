//! Before a roll-over closes a segment, checks that its commits have outlived the restarts of the nodes that synced them.
//!
//! The row vouches for every position of a closed segment, and nothing can be read or uploaded past one that nobody has.
//! One holder that still has its handle is proof enough. So are the records that the others list, with the row's head.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewell_core::{NodeName, Position, SegmentId};
use tidewell_wire::log::{Reply, Request};
use tidewell_wire::row::Row;

use crate::machine::{Context, Output, backoff};
use crate::recovery::{is_retired, run_after};
use crate::replication::Replication;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_millis(500);
/// About a second.
const RETRIES_PROMPT_MAX: u32 = 4;
/// No read waits for this round of confirmation.
const NO_ROUND: u64 = 0;

pub struct Audit {
    /// Names the seals, and with the number of answers so far, the reads of the row.
    nonce: u64,
    answered: Vec<NodeName>,
    held: Vec<RangeInclusive<Position>>,
    has_intact_holder: bool,
    /// The row was read after the last answer, so its uploaded position covers whatever they had trimmed.
    has_reread: bool,
    retry_at: Duration,
    retries: u32,
}

pub enum Finding {
    Whole,
    /// Every holder has answered or is retired, and a commit is missing.
    Short,
}

impl Audit {
    pub fn new(next: SegmentId, now: Duration) -> Self {
        let (answered, held, has_intact_holder, has_reread, retries) = Default::default();
        let nonce = next.0 as u64;
        Self { nonce, answered, held, has_intact_holder, has_reread, retry_at: now, retries }
    }

    /// Takes a reply about the old segment from a node that has synced all of it.
    pub fn hear(&mut self, from: &NodeName, reply: &Reply) {
        match reply {
            Reply::Confirmed { nonce: NO_ROUND } => self.has_intact_holder = true,
            Reply::Sealed { nonce, answer } if *nonce == self.nonce && !self.answered.contains(from) => {
                self.answered.push(from.clone());
                self.held.extend(answer.held.iter().cloned());
                self.has_reread = false;
            }
            _ => {}
        }
    }

    pub fn row_read(&mut self, ticket: u64) {
        self.has_reread |= ticket == self.ticket();
    }

    fn ticket(&self) -> u64 {
        self.nonce.wrapping_add(self.answered.len() as u64)
    }

    /// Gives nothing while it waits for answers about `old`, which `next` is to replace.
    pub fn advance(
        &mut self,
        old: &Replication,
        next: &Replication,
        row: &Row,
        cx: &mut Context<'_>,
    ) -> Option<Finding> {
        let end = next.segment.first.previous();
        let found = run_after(row.uploaded().max(old.segment.first.previous()), self.held.iter());
        if self.has_intact_holder || found >= end {
            return Some(Finding::Whole);
        }
        let awaited = || old.holders_for(next).filter(|(member, _)| !self.answered.contains(&member.node));
        if self.has_reread && awaited().all(|(member, _)| is_retired(member, cx)) {
            return Some(Finding::Short);
        }
        if self.retry_at <= cx.now {
            for (member, has_left) in awaited() {
                // A seal would stop the commits of a member that still takes them.
                let request = match has_left {
                    true => Request::Seal { handle: member.handle, nonce: self.nonce },
                    false => Request::Confirm { handle: member.handle, nonce: NO_ROUND },
                };
                cx.send(&member.node, old.segment.id, request);
            }
            if self.retries > 0 {
                cx.out.push(Output::ReadRow { ticket: self.ticket() });
            }
            self.retry_at = cx.now + backoff(ASK_AGAIN_AFTER, self.retries, ASK_AGAIN_AFTER_MAX);
            self.retries += 1;
        }
        None
    }

    pub fn is_held_up(&self) -> bool {
        self.retries > RETRIES_PROMPT_MAX
    }

    pub fn deadline(&self) -> Duration {
        self.retry_at
    }
}
