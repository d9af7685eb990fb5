//! The segments that a writer has filled and given up since its last `Switch`.
//!
//! Each holds a copy of the tail. Within their term only the writer knows that the row will never list them, so a log
//! node that has missed the `Closed` keeps that copy, and may have no room for the next.

use tidewell_core::{NodeName, SegmentId};
use tidewell_wire::log::Request;
use tidewell_wire::row::Segment;

use crate::machine::Context;

/// Over an hour of failed attempts, at a writer's greatest patience.
const COPIES_MAX: usize = 256;

#[derive(Default)]
pub struct Dropped {
    copies: Vec<(NodeName, SegmentId)>,
}

impl Dropped {
    pub fn add(&mut self, segment: &Segment) {
        self.copies.extend(segment.members.iter().map(|member| (member.node.clone(), segment.id)));
        self.copies.drain(..self.copies.len().saturating_sub(COPIES_MAX));
    }

    /// Tells the members of `next`, which have just answered and are about to need the room.
    pub fn close_again(&self, next: &Segment, cx: &mut Context<'_>) {
        for (node, id) in &self.copies {
            if next.members.iter().any(|member| member.node == *node) {
                cx.send(node, *id, Request::Closed { end: None });
            }
        }
    }
}
