//! Records that the node should hold and doesn't, and the copies that make up for them.
//!
//! The catalog counts a live holder as a copy, and can't see what it lacks. So the node keeps that account itself: it is
//! unsound while any segment is short, and its polls of the row have the segment copied or uploaded.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Position, SegmentId};
use tidewell_wire::row;

use super::{Full, LogNode};
use crate::files::Claim;
use crate::frame::Frame;

impl<P: Clone + PartialEq> LogNode<P> {
    /// The whole of a closed segment is due if its row counts this process as a holder.
    pub(super) fn note_due(&mut self, listed: &row::Segment, end: Position) {
        let members = listed.members.iter().map(|member| member.incarnation);
        let mut holders = members.chain(listed.copies.iter().map(|copy| copy.incarnation));
        if holders.any(|holder| holder == self.incarnation) {
            self.segments.get_mut(&listed.id).expect("a polled segment is known").due =
                Some(listed.first..=end);
        }
    }

    /// Nobody counts on the segment's records, since no row will list it or its row marks a hole in it.
    pub(super) fn excuse(&mut self, id: SegmentId) {
        let segment = self.segments.get_mut(&id).expect("a polled segment is known");
        (segment.unreadable, segment.due) = Default::default();
        self.review_shortage(id);
    }

    /// Strikes off whatever is now held or uploaded. Gives whether the segment is still short.
    pub(super) fn review_shortage(&mut self, id: SegmentId) -> bool {
        let segment = self.segments.get_mut(&id).expect("a reviewed segment is known");
        let database = self.databases.get_mut(&segment.database).expect("a segment's database is known");
        let (records, needed) = (&segment.records, database.uploaded.covers(segment.term).next());
        segment.unreadable.retain(|position| *position >= needed && records.extent(*position).is_none());
        segment.due.take_if(|due| records.holds(needed.max(*due.start())..=*due.end()));
        let is_short = !segment.is_excused && (!segment.unreadable.is_empty() || segment.due.is_some());
        if !is_short {
            self.short.remove(&id);
        } else if self.short.insert(id) {
            database.polls = 0;
        }
        is_short
    }

    /// Takes consecutive records of a closed segment that another node gave. They replace any that are here, which
    /// nobody has read back. They are durable once the next batch is synced.
    pub fn store_copy(
        &mut self,
        now: Duration,
        database: DatabaseId,
        segment: &row::Segment,
        from: Position,
        records: Vec<Bytes>,
    ) -> Result<(), Full> {
        let (id, term) = (segment.id, segment.term);
        let end = segment.end.expect("only closed segments are copied");
        self.segment_entry(now, id, database, term);
        let stored = (from.0..=end.0).map(Position).zip(records).all(|(position, record)| {
            self.store(
                now,
                Frame { database, segment: id, term, position, commit: end, record },
                Claim::Repair,
            )
        });
        self.close(id, Some(end));
        if stored { Ok(()) } else { Err(Full) }
    }
}
