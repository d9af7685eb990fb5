//! A writer's records, from their arrival to the sync that acknowledges them.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{Position, SegmentId};
use tidewell_wire::log::Reply;

use super::LogNode;
use crate::files::Ack;
use crate::files::{Batch, Claim, DiskOp};
use crate::frame::Frame;
use crate::segment::{Grant, Segment};

impl<P: Clone + PartialEq> LogNode<P> {
    /// It stops at the first record that is dropped.
    pub(super) fn append_all(
        &mut self,
        now: Duration,
        id: SegmentId,
        first: Position,
        records: Vec<Bytes>,
    ) -> Option<Reply> {
        let mut progress = None;
        for (position, record) in (first.0..).map(Position).zip(records) {
            match self.append(now, id, position, record) {
                None => {}
                synced @ Some(Reply::Synced { .. }) => progress = synced,
                refusal => {
                    let writer = self.grant_mut(id).expect("the handle is open").writer.clone();
                    progress.into_iter().for_each(|synced| self.reply(writer.clone(), id, synced));
                    return refusal;
                }
            }
        }
        progress
    }

    fn append(&mut self, now: Duration, id: SegmentId, position: Position, record: Bytes) -> Option<Reply> {
        let Segment { database, term, commit, ref grant, .. } = self.segments[&id];
        let Grant { next, recovering_to, .. } = *grant.as_ref().expect("the handle is open");
        if position != next {
            return self.fate(now, id, position);
        }
        let bytes = record.len() as u64;
        let claim = if Some(position) <= recovering_to {
            Claim::TakeOver
        } else if bytes > self.earn(now, id).max(self.config.burst_bytes_min) {
            Claim::Overdrawn
        } else {
            Claim::Append
        };
        let queue_bytes_max =
            self.config.unsynced_bytes_max << u32::from(bytes <= self.config.burst_bytes_min);
        let frame = Frame { database, segment: id, term, position, commit, record };
        let frame_bytes = frame.bytes();
        if self.files.unsynced_bytes >= queue_bytes_max || !self.store(now, frame, claim) {
            self.counts.busy_appends += 1;
            self.tell_if_cramped(now, id);
            return Some(Reply::Busy { next });
        }
        self.counts.appends += 1;
        self.counts.appended_bytes += bytes;
        if claim != Claim::TakeOver {
            self.database_mut(database).credit.spend(frame_bytes);
        }
        let grant = self.grant_mut(id).expect("the handle is open");
        grant.next = position.next();
        grant.unsynced_bytes += bytes;
        grant.want.take_if(|want| want.granted);
        let queued = grant.queued_bytes;
        grant.queued_bytes = Some(queued.unwrap_or(0) + bytes);
        if queued.is_none() {
            self.dirty.push(id);
        }
        None
    }

    /// What became of the append at a position. One that is still on its way to the disk is answered by that sync.
    pub(super) fn fate(&mut self, now: Duration, id: SegmentId, position: Position) -> Option<Reply> {
        let Grant { next, synced, .. } = *self.grant_mut(id).expect("the handle is open");
        if position >= next {
            return Some(Reply::Behind { next });
        }
        (position <= synced).then(|| self.progress(now, id))
    }

    pub fn has_batch(&self) -> bool {
        self.files.has_queued()
    }

    /// The frames that are queued, or in a batch that is not yet synced.
    pub fn unsynced_bytes(&self) -> u64 {
        self.files.unsynced_bytes
    }

    /// Everything queued for the disk so far. Take the next only after this one is synced.
    pub fn take_batch(&mut self) -> Option<Batch> {
        if !self.has_batch() {
            return None;
        }
        self.oldest_frames = [self.oldest_frames[1], None];
        let acks = self.dirty.drain(..).filter_map(|segment| {
            let grant = self.segments.get_mut(&segment)?.grant.as_mut()?;
            let bytes = grant.queued_bytes.take()?;
            Some(Ack { segment, handle: grant.handle, position: grant.next.previous(), bytes })
        });
        Some(Batch { acks: acks.collect(), ops: self.files.take_queue() })
    }

    /// The batch is durable: acknowledges its appends.
    pub fn synced(&mut self, now: Duration, batch: &Batch) {
        self.files.synced(&batch.ops);
        self.oldest_frames[0] = None;
        if batch.ops.iter().any(|op| matches!(op, DiskOp::Write { .. })) {
            self.stamps.renew();
        }
        self.syncing_since = (self.files.unsynced_bytes > 0).then_some(now);
        while let Some(file) = self.files.file_to_uncache() {
            self.uncache_oldest(file);
        }
        for ack in &batch.acks {
            // A seal since then is no reason to hold back: its answer covered these appends.
            let Some(grant) = self.grant_mut(ack.segment).filter(|grant| grant.handle == ack.handle) else {
                continue;
            };
            grant.synced = ack.position;
            grant.unsynced_bytes -= ack.bytes;
            let writer = grant.writer.clone();
            let reply = self.progress(now, ack.segment);
            self.reply(writer, ack.segment, reply);
        }
    }

    /// Drops a file's oldest recent record from memory. Gives `None` if there are no more, and otherwise its frame,
    /// if that is still live there.
    pub(super) fn uncache_oldest(&mut self, file: u64) -> Option<Option<Frame>> {
        let recent = self.files.take_recent(file)?;
        let mut live = || {
            let Segment { database, term, commit, ref mut records, .. } =
                *self.segments.get_mut(&recent.segment)?;
            let stored =
                records.get_mut(recent.position).filter(|stored| stored.extent == recent.extent(file))?;
            let record = stored.cached.clone()?;
            self.files.uncache(stored);
            Some(Frame { database, segment: recent.segment, term, position: recent.position, commit, record })
        };
        Some(live())
    }
}
