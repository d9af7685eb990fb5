//! How much each writer may append, and the writers that wait for more.

use std::time::Duration;

use tidewell_core::SegmentId;
use tidewell_wire::log::Reply;

use super::{LogNode, OVERDUE_AFTER};
use crate::segment::Want;

/// A writer that still waits repeats its `Want` well within this.
const WANT_LASTS: Duration = Duration::from_secs(10);

impl<P: Clone + PartialEq> LogNode<P> {
    pub(super) fn want(&mut self, now: Duration, id: SegmentId, bytes: u64) -> Reply {
        let bytes = bytes.min(self.config.record_bytes_max + self.config.allowance_bytes_max);
        self.grant_mut(id).expect("the handle is open").want =
            Some(Want { bytes, expires: now + WANT_LASTS, granted: false });
        if !self.try_grant(now, id) {
            self.wanting.insert(id);
            self.tell_if_cramped(now, id);
        }
        self.progress(now, id)
    }

    /// Whether the segment's allowance now covers what its writer wants.
    fn try_grant(&mut self, now: Duration, id: SegmentId) -> bool {
        let allowance_bytes = self.allowance_bytes(now, id);
        let want = self.grant_mut(id).and_then(|grant| grant.want.as_mut());
        want.is_some_and(|want| {
            want.granted = allowance_bytes >= want.bytes;
            want.granted
        })
    }

    pub(super) fn grant_wants(&mut self, now: Duration) {
        for id in std::mem::take(&mut self.wanting) {
            let Some(grant) = self.grant_mut(id).filter(|grant| !grant.sealed) else { continue };
            grant.want.take_if(|want| want.expires <= now);
            if grant.want.is_none() {
                continue;
            }
            let writer = grant.writer.clone();
            if self.try_grant(now, id) {
                let reply = self.progress(now, id);
                self.reply(writer, id, reply);
            } else {
                self.wanting.insert(id);
            }
        }
    }

    /// The up-to-date credit of the database that a segment with a grant belongs to.
    pub(super) fn earn(&mut self, now: Duration, id: SegmentId) -> u64 {
        let segment = &self.segments[&id];
        let want = segment.grant.as_ref().and_then(|grant| grant.want);
        let database = self.databases.get_mut(&segment.database).expect("a segment's database is known");
        let pressure = self.files.fill() + self.files.share(database.live_bytes);
        database.credit.earn(&self.config, now, pressure, want.map_or(0, |want| want.bytes))
    }

    /// The writer counts its unsynced appends against the allowance, and they are already paid for.
    pub(super) fn allowance_bytes(&mut self, now: Duration, id: SegmentId) -> u64 {
        let mut credit = self.earn(now, id);
        if self.files.unsynced_bytes > self.config.unsynced_bytes_max / 4 {
            // The disk is the limit. A longer queue would only make light writers wait behind it.
            credit = credit.min(self.config.burst_bytes_min);
        }
        credit + self.grant_mut(id).map_or(0, |grant| grant.unsynced_bytes)
    }

    pub(super) fn progress(&mut self, now: Duration, id: SegmentId) -> Reply {
        let synced = self.grant_mut(id).expect("only a writer is told of progress").synced;
        Reply::Synced { synced, allowance_bytes: self.allowance_bytes(now, id) }
    }

    /// Tells a writer that has been refused if the cause is this node's own disk, and not a lag of uploads.
    pub(super) fn tell_if_cramped(&mut self, now: Duration, id: SegmentId) {
        if self.files.is_cramped() || self.has_synced_nothing_for(OVERDUE_AFTER, now) {
            let writer = self.grant_mut(id).expect("the handle is open").writer.clone();
            self.reply(writer, id, Reply::Cramped);
        }
    }
}
