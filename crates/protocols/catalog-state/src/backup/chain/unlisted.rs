//! What the records of segments that a row doesn't list mean to a restarted catalog.
//!
//! The `Switch` to such a segment may have been forgotten, or may never have arrived. Log nodes hold the same in both
//! cases, and the second needs no old disk. So a row is mended wherever one answer is right for both.

use tidewell_core::{Handle, Incarnation, NodeName, Position, SegmentId};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::row::{Member, Row, Segment};

use super::{Holdings, Link, Logged};

impl Logged {
    pub(super) fn end(&self) -> Position {
        self.held().map(|held| *held.end()).max().unwrap_or_default()
    }

    /// How far a take-over is sure to follow it, if so many members are `silent`. One that can trust two members doesn't
    /// wait for the third, and may leave out a record that one node alone has.
    pub(super) fn sure_end(&self, silent: usize) -> Position {
        let trusted = self.copies.iter().filter(|(_, copy)| copy.handle.is_some()).count() + silent;
        if trusted >= 2 { self.end_on_two() } else { self.end().max(self.commit) }
    }

    /// How far two nodes have it, or have had.
    fn end_on_two(&self) -> Position {
        let mut ends: Vec<_> =
            self.copies.iter().filter_map(|(_, copy)| Some(*copy.held.last()?.end())).collect();
        ends.sort();
        ends.into_iter().rev().nth(1).unwrap_or_default().max(self.commit)
    }

    /// How far a take-over follows it on this anchor's word alone, unless the anchor has lost its handle.
    fn anchors_end(&self, anchor: &Member, has_answered: bool) -> Option<Position> {
        let copy = self.copies.iter().map(|(_, copy)| copy).find(|copy| copy.handle == Some(anchor.handle));
        let end = copy.and_then(|copy| copy.held.last()).map_or(Position(0), |held| *held.end());
        (copy.is_some() || !has_answered).then_some(end.max(self.commit))
    }

    /// Whether its last record is known to be an earlier writer's, so that all are a take-over's copies.
    fn has_only_copies(&self) -> bool {
        self.stamps.get(&self.end()).is_some_and(|stamp| stamp.term < self.term)
    }
}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.0.values().all(|logged| logged.held().next().is_none())
    }

    /// Whether there may be commits that follow a change of the row which this copy of it lacks. Every record counts,
    /// since a node hears of a commit only after the client does.
    pub fn outrun(&self, row: &Row, has_answered: impl Fn(&NodeName) -> bool) -> bool {
        let is_taking_over = row.owner.as_ref().is_some_and(|owner| owner.taking_over);
        let members = row.open_segment().into_iter().flat_map(|open| &open.members);
        let silent = members.filter(|member| !has_answered(&member.node)).count();
        let known = self.reach(row, |open| {
            let alone =
                row.anchors().filter_map(|anchor| open.anchors_end(anchor, has_answered(&anchor.node)));
            alone.fold(open.sure_end(silent), Position::min)
        });
        self.unlisted(row).any(|(_, logged)| {
            // The end of a take-over may give positions out again.
            logged.term > row.term || logged.end() > known || is_taking_over && !logged.has_only_copies()
        })
    }

    /// The segment that the row's writer was rolling over or taking over to, if the row can go on to it and keep every commit. All the
    /// database's segments must be sealed. Members that aren't known are taken from `log_nodes`, in that order.
    pub fn unfinished_roll(&self, row: &Row, log_nodes: &[NodeInfo]) -> Option<Segment> {
        let (&id, next) = self.unlisted(row).max_by_key(|(_, logged)| logged.sure_end(0))?;
        // The segments of one term have the same record at each position. So has one with only a take-over's copies, and
        // that take-over has no rewind to record while members that kept their handles meet every quorum.
        let is_copied = next.has_only_copies() && self.has_trusted_quorum(row);
        let open = row.open_segment().filter(|open| open.term == row.term || is_copied)?;
        let (first, last) = (next.held().map(|held| *held.start()).min()?, next.sure_end(0));
        let reach = self.reach(row, Logged::end);
        let mut others = self.0.iter().filter(|(other, logged)| **other != id && logged.term >= row.term);
        let keeps_all = next.term == row.term
            && (open.first..=reach.min(next.commit).next()).contains(&first)
            && next.run_from(first) >= Some(last)
            && last >= reach
            && others.all(|(_, logged)| logged.term == row.term && logged.end() <= last);
        let mut segment = Segment { end: None, ..self.segment(Link { id, first, last }, log_nodes) };
        for member in segment.members.iter_mut().filter(|member| member.handle == Handle(0)) {
            member.incarnation = Incarnation(0);
        }
        (keeps_all && segment.copies.is_empty()).then_some(segment)
    }

    /// As if the holders of unlisted segments had restarted, unless they have. A take-over must then hear them all, and so
    /// keeps a record that only one has.
    pub(super) fn without_unlisted_handles(&self, row: &Row) -> Option<Self> {
        let mut held = self.clone();
        let unlisted = held.0.iter_mut().filter(|(id, _)| row.segments.iter().all(|it| it.id != **id));
        let handles = unlisted.flat_map(|(_, it)| &mut it.copies).filter_map(|(_, copy)| copy.handle.take());
        (handles.count() > 0).then_some(held)
    }

    /// Whether the open segment's members that still have their handles meet every quorum.
    pub(super) fn has_trusted_quorum(&self, row: &Row) -> bool {
        let open = row.open_segment().and_then(|open| self.0.get(&open.id));
        let copies = || open.into_iter().flat_map(|logged| &logged.copies);
        row.meets_every_quorum(|member| copies().any(|(_, copy)| copy.handle == Some(member.handle)))
    }

    /// Leaves to the open segment what two of its members have, if `next` has yet to catch up with that.
    pub(super) fn past_second_copies(&self, row: &Row, next: Segment) -> Segment {
        let kept = self.reach(row, Logged::end_on_two);
        let is_behind = self.0[&next.id].end_on_two() < kept;
        Segment { first: if is_behind { next.first.max(kept.next()) } else { next.first }, ..next }
    }

    /// Whether a record has one known copy in each segment, so that nothing says which of them has a second.
    pub(super) fn has_lone_copies(&self, row: &Row, next: &Segment) -> bool {
        self.reach(row, Logged::end) > self.reach(row, Logged::end_on_two).max(self.0[&next.id].end_on_two())
    }

    /// How far the row leads, if its open segment ends there.
    fn reach(&self, row: &Row, end: impl Fn(&Logged) -> Position) -> Position {
        let open = row.open_segment().and_then(|open| self.0.get(&open.id));
        row.position.max(row.uploaded()).max(open.map_or(Position(0), end))
    }

    /// Those that have records, and whose term the row doesn't know to be over.
    fn unlisted<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (&'a SegmentId, &'a Logged)> {
        self.0.iter().filter(|(id, logged)| {
            let is_listed = row.segments.iter().any(|segment| segment.id == **id);
            logged.term >= row.term && !is_listed && logged.has_records()
        })
    }
}
