//! Giving space back: trimming, forgetting, asking the catalog about stale segments, and emptying sparse files.
//!
//! Every fact used here stays true once it is true (uploaded, closed, superseded), so a late one does no harm.
//! A rebuild can take an upload back, so that fact holds only for its own lineage, which the node may hear of at any time.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Position, SegmentId, Term};
use tidewell_wire::log::CopySegment;
use tidewell_wire::rebuild::{LEAP, Uploaded, lineage};
use tidewell_wire::row::{self, Row};

use super::{LogNode, Output};
use crate::files::{Claim, Extent, FileId};
use crate::frame::Frame;

/// From this pressure on, uploads are asked for: early enough that they may spare writers any slowing.
const URGE_FROM: f64 = 0.35;
/// A database that holds this share of the log is worth an upload, however much others hold.
const URGED_SHARE: f64 = 1.0 / 64.0;
/// How many of the largest holders one sweep asks uploads for.
const URGED_MAX: usize = 256;
const POLLED_MAX: usize = 4096;
/// The wait between polls of one database doubles up to this many times.
const POLL_DOUBLINGS_MAX: u32 = 3;
/// A database that is being written is polled this many times less often, in case its `Trim`s are being lost.
const BUSY_POLL_FACTOR: u32 = 40;
/// An open segment with no records costs almost nothing to keep, and is as a rule a database's that is only being read.
/// Once a poll has found it listed, it counts as stale this many times later, by when that has usually been suspended.
const UNWRITTEN_POLL_FACTOR: u32 = 15;
/// A wake counts as dead once its segment has been stale this many times over. One that was only slow must start again.
const DEAD_WAKE_FACTOR: u32 = 3;
/// Polls never overlap, so the second read began after the first had ended. A restarted catalog that had seen the segment
/// by then has listed it, or never will.
const GIVEN_UP_READS: u8 = 2;
/// Commits wait while a sweep runs, so it goes in steps.
const SWEPT_AT_ONCE: usize = 512;
const CACHED_LOOKED_AT_MAX: usize = 4096;
const SWEEP_PAUSE: Duration = Duration::from_millis(2);

/// A sweep under way.
#[derive(Default)]
pub(super) struct Sweep {
    left: Vec<DatabaseId>,
    urgent: Vec<(Reverse<u64>, DatabaseId)>,
    due: Vec<DatabaseId>,
}

/// There is no room for it now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// What the driver should pass on about a row that it polled.
#[derive(Debug, Default)]
pub struct Concern {
    /// Ask its page server to upload it.
    pub upload: bool,
    /// Its open segment has long been sealed or lost here, and nobody has replaced it: have it taken over.
    pub abandoned: bool,
    /// A wake of this term has long had a segment here, and was never recorded: have the catalog end it.
    pub dead_wake: Option<Term>,
    /// Empty segments of the owner's term that the row doesn't list: ask the owner whether it has left them.
    pub unlisted: Vec<SegmentId>,
    /// Closed segments that lack records here. Copy each from its other holders.
    pub copies: Vec<CopySegment>,
    /// Positions that it knows to have been committed, and that a rewind has given out again.
    pub lost: Option<RangeInclusive<Position>>,
}

impl<P: Clone + PartialEq> LogNode<P> {
    /// The latest lineage of the segments in which it holds a record that this upload covers.
    pub fn last_lineage_under(&self, database: DatabaseId, uploaded: Uploaded) -> Option<u64> {
        let ids = self.databases.get(&database).into_iter().flat_map(|known| &known.segments);
        let covered = ids.map(|id| &self.segments[id]).filter(|segment| {
            let first = segment.records.from(Position(0)).next();
            first.is_some_and(|(first, _)| first <= uploaded.covers(segment.term))
        });
        covered.map(|segment| lineage(segment.term.0)).max()
    }

    /// The catalog has recorded `uploaded` for the database.
    pub fn trim(&mut self, now: Duration, database: DatabaseId, uploaded: Uploaded) {
        let Some(known) = self.databases.get_mut(&database) else { return };
        // A late word from the lost catalog, whose head the rebuild may not have found.
        if Some(uploaded.lineage) <= known.sealed_lineage {
            return;
        }
        if uploaded > known.uploaded {
            (known.uploaded, known.checked_at, known.polls) = (uploaded, now, 0);
        }
        let uploaded = known.uploaded;
        for id in known.segments.clone() {
            let segment = self.segments.get_mut(&id).expect("a listed segment exists");
            let dropped = segment.records.remove(Position(0)..=uploaded.covers(segment.term));
            self.release(database, dropped);
            self.forget_if_spent(id);
        }
    }

    /// The row shows the segment closed at `end`, or will never list it.
    pub(super) fn close(&mut self, id: SegmentId, end: Option<Position>) {
        let Some(end) = end else {
            // A restarted catalog may have sealed it, and listed it without its writer.
            let is_open = self.grant_mut(id).is_some_and(|grant| !grant.sealed);
            let Some(segment) = self.segments.get_mut(&id) else { return };
            if is_open || segment.records.is_empty() {
                self.forget(id);
            } else if segment.given_up.is_none() {
                segment.given_up = Some(0);
                self.databases.entry(segment.database).and_modify(|known| known.polls = 0);
            }
            return;
        };
        self.hear_commit(id, end);
        self.stop_appends(id);
        let Some(segment) = self.segments.get_mut(&id) else { return };
        segment.closed = true;
        segment.unreadable.retain(|position| *position <= end);
        if let Some(grant) = &segment.grant {
            segment.due.get_or_insert(grant.next..=end);
        }
        let (database, beyond) = (
            segment.database,
            segment.records.remove(Position(end.0.saturating_add(1))..=Position(u64::MAX)),
        );
        self.release(database, beyond);
        self.forget_if_spent(id);
    }

    /// Its writer has left the segment, which may have been written and closed since it was found empty.
    pub fn left(&mut self, id: SegmentId) {
        if self.segments.get(&id).is_some_and(|segment| segment.records.is_empty() && !segment.closed) {
            self.forget(id);
        }
    }

    /// Forgets an empty segment that no take-over needs a trusted answer about, or can get one.
    fn forget_if_spent(&mut self, id: SegmentId) {
        let is_short = self.review_shortage(id);
        let segment = &self.segments[&id];
        let is_blank = segment.records.is_empty() && segment.unreadable.is_empty();
        if !is_short && is_blank && (segment.closed || segment.grant.is_none()) {
            self.forget(id);
        }
    }

    fn forget(&mut self, id: SegmentId) {
        self.stop_appends(id);
        self.short.remove(&id);
        let Some(segment) = self.segments.remove(&id) else { return };
        self.release(segment.database, segment.records.into_records());
        let segments = &mut self.database_mut(segment.database).segments;
        segments.retain(|listed| *listed != id);
        if segments.is_empty() {
            self.databases.remove(&segment.database);
            self.strays.remove(&segment.database);
        }
    }

    /// The answer to a poll: the row, as a linearizable read showed it. It is absent if the catalog has never known it.
    ///
    /// A catalog vouches only for what it has known. A rebuilt one may have missed a database, or a segment of an earlier
    /// catalog's, so their records stay for another rebuild, until an upload passes them or the database is deleted.
    pub fn row_read(&mut self, now: Duration, database: DatabaseId, row: Option<&Row>) -> Concern {
        let mut concern =
            Concern { lost: row.and_then(|row| self.lost_by_rewind(row)), ..Concern::default() };
        if let Some(row) = row {
            self.databases.entry(database).and_modify(|known| known.sealed_lineage = None);
            self.trim(now, database, Uploaded::of(row));
        }
        let Some(known) = self.databases.get(&database) else { return concern };
        for id in known.segments.clone() {
            let segment = self.segments.get_mut(&id).expect("a listed segment exists");
            let silent = now >= segment.heard_at + self.config.stale_after;
            let listed = row.iter().flat_map(|row| &row.segments).find(|listed| listed.id == id);
            segment.is_excused = silent && listed.is_none();
            let is_decisive = listed.is_none()
                && row.is_some_and(|row| row.term == segment.term && row.extras.unsettled.is_none());
            segment.given_up = segment.given_up.map(|reads| if is_decisive { reads + 1 } else { 0 });
            self.review_shortage(id);
            let segment = &self.segments[&id];
            // A writer's silence proves nothing: its `Switch` may be on its way, even after its death.
            let is_over =
                |row: &Row| row.term > segment.term || row.term == segment.term && row.owner.is_none();
            let is_unwanted = segment.closed
                || segment.grant.is_none() && segment.unreadable.is_empty()
                || row.is_none_or(is_over);
            let is_superseded =
                |row: &Row| row.deleted || (1..LEAP).contains(&row.term.0.saturating_sub(segment.term.0));
            if let Some(row) = row.filter(|row| row.owner.is_none())
                && (row.term.next()..=row.next_term()).contains(&segment.term)
                && segment.records.is_empty()
                && segment.unreadable.is_empty()
                && now >= segment.heard_at + self.config.stale_after * DEAD_WAKE_FACTOR
            {
                concern.dead_wake = Some(row.next_term());
            }
            // Upload cures a lost copy, and frees the node of a segment whose upload is overdue.
            match listed {
                // The catalog knows what its holders lack, and judges their health.
                listed @ Some(_) if segment.closed && listed == row.and_then(Row::holed_segment) => {
                    concern.upload = true;
                    self.excuse(id);
                }
                Some(listed @ row::Segment { end: Some(end), .. }) => {
                    self.note_due(listed, *end);
                    self.close(id, Some(*end));
                    concern.upload |= silent;
                    if self.short.contains(&id) {
                        concern.upload = true;
                        let uploaded = self.databases[&database].uploaded.covers(listed.term);
                        concern.copies.push(CopySegment { database, segment: listed.clone(), uploaded });
                    }
                }
                Some(_) if silent && !segment.is_open() => (concern.upload, concern.abandoned) = (true, true),
                Some(_) => {}
                // In its own term it may yet be listed: a roll-over or a take-over fills it first.
                None if row.is_some_and(is_superseded) => self.forget(id),
                None if segment.given_up >= Some(GIVEN_UP_READS) => self.forget(id),
                None if silent && segment.records.is_empty() && is_unwanted => self.forget(id),
                // A restart brings back what lay past a closed segment's end, and only an upload passes that now.
                None if silent => {
                    let is_current = row.is_some_and(|row| row.term == segment.term);
                    concern.upload |= is_current && !segment.records.is_empty();
                    concern.unlisted.extend((is_current && segment.records.is_empty()).then_some(id));
                    if is_unwanted {
                        self.excuse(id);
                    }
                }
                None => {}
            }
        }
        let is_stray = |id: &SegmentId| {
            now >= self.segments[id].heard_at + self.config.stale_after
                && row.iter().flat_map(|row| &row.segments).all(|listed| listed.id != *id)
        };
        let is_left_out = |id| row.is_none_or(|row| lineage(self.segments[id].term.0) < lineage(row.term.0));
        match self.databases.get(&database) {
            Some(known) if known.segments.iter().all(is_stray) => {
                self.strays.insert(database, known.segments.iter().all(is_left_out))
            }
            _ => self.strays.remove(&database),
        };
        let live_bytes = self.databases.get(&database).map_or(0, |known| known.live_bytes);
        concern.upload |= self.is_urgent(live_bytes);
        concern
    }

    /// Compares the commit points that it has heard with the row's last rewind, once for each.
    fn lost_by_rewind(&mut self, row: &Row) -> Option<RangeInclusive<Position>> {
        let (rewind, mut last) = (row.extras.rewind?, None);
        for id in &self.databases.get(&row.id)?.segments {
            let segment = self.segments.get_mut(id).expect("a listed segment exists");
            if rewind.loses(segment.term, segment.commit) {
                last = last.max(Some(std::mem::replace(&mut segment.commit, rewind.end)));
            }
        }
        self.counts.lost_histories += u64::from(last.is_some());
        Some(rewind.end.next()..=last?)
    }

    /// Whether a database that holds this much should be uploaded now. Only those that hold at least the mean
    /// are: each upload costs the same requests, however little it frees. But one whose uploads are stuck
    /// raises the mean without end, so a fixed share is enough too.
    fn is_urgent(&self, live_bytes: u64) -> bool {
        let share = self.files.share(live_bytes);
        live_bytes > 0
            && (share >= URGED_SHARE || live_bytes >= self.files.live_bytes / self.databases.len() as u64)
            && self.files.fill() + share >= URGE_FROM
    }

    /// Looks through the next few databases for those to ask the catalog about, and asks after the last.
    pub(super) fn sweep(&mut self, now: Duration) {
        let stale_after = self.config.stale_after;
        let mut sweep = std::mem::take(&mut self.sweep);
        if sweep.left.is_empty() {
            sweep.left.extend(self.databases.keys());
        }
        let some = sweep.left.split_off(sweep.left.len().saturating_sub(SWEPT_AT_ONCE));
        for (id, database) in some.iter().filter_map(|id| self.databases.get_key_value(id)) {
            let waited = now.saturating_sub(database.checked_at);
            let stale = |id: &SegmentId| {
                let segment = &self.segments[id];
                let is_unwritten = segment.is_open()
                    && segment.records.is_empty()
                    && database.polls > 0
                    && !segment.is_excused;
                self.short.contains(id)
                    || now
                        >= segment.heard_at
                            + stale_after * if is_unwritten { UNWRITTEN_POLL_FACTOR } else { 1 }
            };
            if self.is_urgent(database.live_bytes) {
                sweep.urgent.push((Reverse(database.live_bytes), *id));
            } else if sweep.due.len() < POLLED_MAX
                && waited >= stale_after * (1 << database.polls.min(POLL_DOUBLINGS_MAX))
                && (waited >= stale_after * BUSY_POLL_FACTOR || database.segments.iter().any(stale))
            {
                sweep.due.push(*id);
            }
        }
        if !sweep.left.is_empty() {
            (self.sweep, self.sweep_at) = (sweep, now + SWEEP_PAUSE);
            return;
        }

        self.sweep_at = now + stale_after / if self.files.fill() >= URGE_FROM / 2.0 { 12 } else { 3 };
        self.release_bad_frames();
        if now >= self.written_at + self.config.release_after {
            self.files.release_unused();
            self.segments.shrink_to(self.segments.len() * 2);
            self.databases.shrink_to(self.databases.len() * 2);
        }
        let Sweep { mut urgent, mut due, .. } = sweep;
        urgent.sort_unstable();
        due.extend(urgent.iter().take(URGED_MAX).map(|(_, id)| *id));
        for id in &due {
            if let Some(database) = self.databases.get_mut(id) {
                (database.checked_at, database.polls) = (now, database.polls.saturating_add(1));
            }
        }
        if !due.is_empty() {
            self.outputs.push(Output::Poll(due));
        }
    }

    /// A file worth emptying, and how many of its bytes to scan. Start with [`Self::rewrite_cached`]. If that leaves
    /// any, hand the file's frames to [`Self::rewrite`], a few at a time, and then call [`Self::rewritten`].
    pub fn sparse_file(&self) -> Option<(FileId, u64)> {
        self.files.sparsest()
    }

    /// Moves about `bytes_max` of a file's live records that are still in memory. Gives whether there may be more.
    pub fn rewrite_cached(&mut self, now: Duration, file: FileId, bytes_max: u64) -> Result<bool, Full> {
        let enough = self.counts.rewritten_bytes + bytes_max;
        for _ in 0..CACHED_LOOKED_AT_MAX {
            match self.uncache_oldest(file.number) {
                None => return Ok(false),
                Some(None) => {}
                Some(Some(frame)) => self.move_frame(now, frame)?,
            }
            if self.counts.rewritten_bytes >= enough {
                break;
            }
        }
        Ok(true)
    }

    /// Whether anything in a file is still live.
    pub fn needs(&self, file: FileId) -> bool {
        self.files.contains(file.number)
    }

    fn move_frame(&mut self, now: Duration, frame: Frame) -> Result<(), Full> {
        let bytes = frame.bytes();
        self.store(now, frame, Claim::Rewrite).then(|| self.counts.rewritten_bytes += bytes).ok_or(Full)
    }

    /// Moves those of a file's frames that are live to the end of the log.
    pub fn rewrite(&mut self, now: Duration, file: FileId, frames: &[(u32, Frame)]) -> Result<(), Full> {
        for (offset, frame) in frames {
            let extent = Extent { file: file.number, offset: *offset, bytes: frame.bytes() as u32 };
            let Some(segment) = self.segments.get(&frame.segment) else { continue };
            if segment.records.extent(frame.position) != Some(extent) {
                continue;
            }
            // Copied, so that the cache doesn't keep the whole file's bytes alive.
            let moved =
                Frame { commit: segment.commit, record: Bytes::copy_from_slice(&frame.record), ..*frame };
            self.move_frame(now, moved)?;
        }
        Ok(())
    }

    /// Every good frame of the file has been through [`Self::rewrite`], so whatever is still live there is
    /// damaged. Returns how many records were lost.
    pub fn rewritten(&mut self, file: FileId) -> usize {
        self.lose_records(file, |_| true)
    }
}
