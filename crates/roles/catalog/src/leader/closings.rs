//! Tells a closed segment's members where it ends, in case its writer couldn't.
//!
//! The rows count every live member as a copy, and a member learns that it lacks records only from that end. The one
//! that has missed records is the likeliest to miss the writer's word too, and its own polls may be far apart.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_catalog_state::RowChange;
use tidewell_wire::log::{Request, ToLog};
use tidewell_wire::row::Segment;
use tokio::time::Instant;

use super::{Desk, Leader};

/// A close stops appends, so it mustn't overtake those that are on their way to the slowest member.
const DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Closings(VecDeque<(Instant, Segment)>);

impl Closings {
    pub fn note(&mut self, RowChange { before, after }: &RowChange) {
        let (Some(before), Some(after)) = (before, after) else { return };
        let Some(open) = before.row.open_segment() else { return };
        let is_closed = |it: &&Segment| it.id == open.id && it.end.is_some_and(|end| end >= it.first);
        self.0
            .extend(after.row.segments.iter().find(is_closed).map(|it| (Instant::now() + DELAY, it.clone())));
    }
}

impl Leader {
    pub(super) fn repeat_closings(&self, desk: &mut Desk) {
        let node = &self.member.node;
        while let Some((_, segment)) = desk.closings.0.pop_front_if(|(at, _)| *at <= Instant::now()) {
            let notice = ToLog { tag: 0, segment: segment.id, request: Request::Closed { end: segment.end } };
            let members = segment.members.iter().filter_map(|member| desk.fleet.peer(&member.node));
            for member in members.filter(|member| member.state.alive) {
                node.network.link_to(&member.state.info).notify_within(node.catalog.leisure(), &notice);
            }
        }
    }
}
