//! Stops a segment's writer for good, and says what the segment holds: for a take-over, or for a rebuild of the catalog.

use tidewell_core::{Handle, Position, SegmentId};
use tidewell_wire::log::SealAnswer;
use tidewell_wire::rebuild::{HeldSegment, Uploaded, lineage};

use super::LogNode;
use crate::segment::Segment;

impl<P: Clone + PartialEq> LogNode<P> {
    pub(super) fn seal(&mut self, id: SegmentId, handle: Handle) -> SealAnswer {
        self.stop_appends(id);
        let segment = self.segments.get(&id);
        let grant = segment.and_then(|segment| segment.grant.as_ref());
        SealAnswer {
            trusted: grant.is_some_and(|grant| grant.handle == handle),
            disk: self.disk(),
            held: segment.map(|segment| segment.records.ranges()).unwrap_or_default(),
            synced: segment
                .map(|segment| segment.records.ranges_where(|extent| self.files.is_synced(extent)))
                .unwrap_or_default(),
            unreadable: segment.map(|segment| segment.unreadable.clone()).unwrap_or_default(),
            has_nameless_damage: self.has_nameless_damage && grant.is_none(),
            commit: segment.map_or(Position(0), |segment| segment.commit),
        }
    }

    /// Seals every segment, and lists them.
    pub fn seal_all(&mut self) -> Vec<HeldSegment> {
        let ids: Vec<_> = self.segments.keys().copied().collect();
        self.strays.clear();
        // The rebuild may lose those uploads, and then needs whatever the log still has of them.
        for database in self.databases.values_mut() {
            database.uploaded = Uploaded::default();
            database.sealed_lineage =
                database.segments.iter().map(|id| lineage(self.segments[id].term.0)).max();
        }
        self.seal_some(&ids)
    }

    /// Seals those of the segments that it has, and lists all.
    pub fn seal_some(&mut self, ids: &[SegmentId]) -> Vec<HeldSegment> {
        ids.iter().for_each(|id| self.stop_appends(*id));
        self.segments.values_mut().flat_map(|segment| &mut segment.given_up).for_each(|reads| *reads = 0);
        self.list_segments()
    }

    pub(super) fn stop_appends(&mut self, id: SegmentId) {
        if let Some(grant) = self.grant_mut(id) {
            grant.sealed = true;
        }
        self.wake_readers(id);
    }

    /// Every segment, without its stamps.
    pub fn list_segments(&self) -> Vec<HeldSegment> {
        let list = |(&id, segment): (&SegmentId, &Segment<P>)| {
            let Segment { database, term, commit, ref grant, ref records, .. } = *segment;
            let handle = grant.as_ref().map(|grant| grant.handle);
            let (held, unreadable) = (records.ranges(), segment.unreadable.clone());
            HeldSegment { database, id, term, handle, commit, held, unreadable, stamps: Vec::new() }
        };
        self.segments.iter().map(list).collect()
    }

    pub fn has_nameless_damage(&self) -> bool {
        self.has_nameless_damage
    }
}
