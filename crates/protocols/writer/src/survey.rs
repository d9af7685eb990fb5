//! Keeps the commits of a row's closed segments in sight.
//!
//! Nothing can be read or uploaded past a position that nobody has, so a commit above one would be lost with it. A writer
//! therefore appends only while it has seen every earlier position uploaded, or on a node that still runs. Silence proves
//! no loss, so this only ever makes writes wait.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewell_core::{Incarnation, NodeName, Position, SegmentId};
use tidewell_wire::log::{Reply, Request};
use tidewell_wire::row::{Row, Segment};

use crate::machine::{Context, Output, backoff};
use crate::recovery::run_after;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_secs(1);
/// About a second.
const RETRIES_PROMPT_MAX: u32 = 6;

pub struct Survey {
    /// Names the seals and the reads of the row. It changes whenever an earlier answer may no longer hold.
    nonce: u64,
    sightings: Vec<Sighting>,
    /// Every position up to here has been in sight. If one no longer is, it may only have been uploaded, so it takes a
    /// fresh row to lower this. Commits therefore go on while the catalog is away.
    passed: Position,
    retry_at: Option<Duration>,
    retries: u32,
}

#[derive(PartialEq)]
struct Sighting {
    segment: SegmentId,
    node: NodeName,
    /// As the fleet had it then.
    process: Option<Incarnation>,
    held: Vec<RangeInclusive<Position>>,
}

fn live_process(node: &NodeName, cx: &Context<'_>) -> Option<Incarnation> {
    cx.fleet.nodes.get(node).filter(|node| node.alive).map(|node| node.info.incarnation)
}

impl Survey {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, sightings: Vec::new(), passed: Position(0), retry_at: None, retries: 0 }
    }

    pub fn has_passed(&self, row: &Row) -> bool {
        self.passed >= row.position
    }

    /// Takes what a node has just shown that it holds.
    pub fn note(
        &mut self,
        segment: SegmentId,
        node: &NodeName,
        held: &[RangeInclusive<Position>],
        cx: &Context<'_>,
    ) {
        let sighting =
            Sighting { segment, node: node.clone(), process: live_process(node, cx), held: held.to_vec() };
        if !self.sightings.contains(&sighting) {
            self.sightings.push(sighting);
        }
    }

    pub fn hear(&mut self, from: &NodeName, segment: SegmentId, reply: &Reply, cx: &Context<'_>) {
        if let Reply::Sealed { nonce, answer } = reply
            && *nonce == self.nonce
        {
            self.note(segment, from, &answer.held, cx);
        }
    }

    pub fn row_read(&mut self, ticket: u64) {
        if ticket == self.nonce {
            self.passed = Position(0);
        }
    }

    /// The closed segments that have a position out of sight.
    pub fn unseen<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = &'a Segment> {
        row.segments.iter().filter(|segment| {
            let held = self.sightings.iter().filter(|it| it.segment == segment.id).flat_map(|it| &it.held);
            segment.end.is_some_and(|end| run_after(row.uploaded().max(segment.first.previous()), held) < end)
        })
    }

    pub fn advance(&mut self, row: &Row, cx: &mut Context<'_>) {
        let before = self.sightings.len();
        self.sightings.retain(|it| {
            row.segments.iter().any(|listed| listed.id == it.segment)
                && it.process == live_process(&it.node, cx)
        });
        if self.sightings.len() < before {
            self.nonce = self.nonce.wrapping_add(1);
        } else if self.has_passed(row) && self.retry_at.is_none() {
            return;
        }
        if self.unseen(row).next().is_none() {
            (self.passed, self.retry_at, self.retries) = (row.position, None, 0);
        } else if self.retry_at.is_none_or(|at| at <= cx.now) {
            for segment in self.unseen(row) {
                // The handle only decides whether an answer is trusted.
                let seal = Request::Seal { handle: segment.members[0].handle, nonce: self.nonce };
                segment.holders().for_each(|node| cx.send(node, segment.id, seal.clone()));
            }
            if self.retries > 0 {
                cx.out.push(Output::ReadRow { ticket: self.nonce });
            }
            self.retry_at = Some(cx.now + backoff(ASK_AGAIN_AFTER, self.retries, ASK_AGAIN_AFTER_MAX));
            self.retries += 1;
        }
    }

    pub fn is_held_up(&self) -> bool {
        self.retries > RETRIES_PROMPT_MAX
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.retry_at
    }
}
