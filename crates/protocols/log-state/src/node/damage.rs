//! Frames that can't be read back.
//!
//! A bad frame shows that the node may have acknowledged a record, and only the frame itself shows that after a restart.
//! So its file stays as it is, for as long as that record may be needed.

use std::collections::BTreeMap;

use tidewell_core::{Position, SegmentId};
use tidewell_wire::log::Reply;

use super::{Damage, LogNode};
use crate::files::{Extent, FileId};
use crate::frame::Scan;

/// Their records, by file. One whose header is gone has no name.
pub(super) type BadFrames = BTreeMap<u64, Vec<Option<(SegmentId, Position)>>>;

impl<P: Clone + PartialEq> LogNode<P> {
    /// Drops a record that can't be read back, unless it had merely moved or been trimmed meanwhile.
    /// Returns whether it was lost.
    pub fn damaged(&mut self, damage: Damage) -> bool {
        let Some(segment) = self.segments.get_mut(&damage.segment) else { return false };
        if segment.records.extent(damage.position) != Some(damage.extent) {
            return false;
        }
        let lost = segment.records.remove(damage.position..=damage.position);
        // A trusted answer must list all that the node acknowledged, and this one no longer could.
        let grant = segment.grant.take();
        let database = segment.database;
        self.note_unreadable(damage.extent.file, damage.segment, damage.position);
        self.release(database, lost);
        self.wake_readers(damage.segment);
        self.counts.damaged_frames += 1;
        if let Some(grant) = grant {
            self.reply(grant.writer, damage.segment, Reply::Rejected);
        }
        true
    }

    /// The files to read back, and how many bytes of each. Hand each to [`Self::read_back`].
    pub fn live_files(&self) -> Vec<(FileId, u64)> {
        self.files.live()
    }

    /// Takes a scan of a file's first `bytes`. Returns how many records were lost.
    pub fn read_back(&mut self, file: FileId, bytes: u64, scan: &Scan) -> usize {
        if scan.skipped == 0 && scan.end() == bytes {
            return 0;
        }
        self.lose_records(file, |extent| {
            extent.end() <= bytes
                && scan.frames.binary_search_by_key(&extent.offset, |(offset, _)| *offset).is_err()
        })
    }

    pub(super) fn lose_records(&mut self, file: FileId, is_bad: impl Fn(Extent) -> bool) -> usize {
        if !self.needs(file) {
            return 0;
        }
        let mut lost = Vec::new();
        for (&segment, held) in &self.segments {
            let bad = held
                .records
                .from(Position(0))
                .filter(|(_, it)| it.extent.file == file.number && is_bad(it.extent));
            lost.extend(bad.map(|(position, stored)| Damage { segment, position, extent: stored.extent }));
        }
        lost.into_iter().filter(|damage| self.damaged(*damage)).count()
    }

    pub(super) fn note_unreadable(&mut self, file: u64, id: SegmentId, position: Position) {
        self.segments.get_mut(&id).expect("a bad frame's segment is known").unreadable.push(position);
        self.review_shortage(id);
        self.keep_bad_frame(file, Some((id, position)));
    }

    pub(super) fn note_nameless_damage(&mut self, file: u64) {
        self.has_nameless_damage = true;
        self.keep_bad_frame(file, None);
    }

    /// No row counts on a copy that an earlier process took.
    pub fn forget_nameless_damage(&mut self) {
        self.has_nameless_damage = false;
    }

    fn keep_bad_frame(&mut self, file: u64, record: Option<(SegmentId, Position)>) {
        self.bad_frames.entry(file).or_default().push(record);
        self.files.keep(file, true);
    }

    pub(super) fn release_bad_frames(&mut self) {
        self.bad_frames.retain(|file, records| {
            records.retain(|record| match record {
                Some((id, position)) => {
                    self.segments.get(id).is_some_and(|it| it.unreadable.contains(position))
                }
                None => self.has_nameless_damage,
            });
            self.files.keep(*file, !records.is_empty());
            !records.is_empty()
        });
    }
}
