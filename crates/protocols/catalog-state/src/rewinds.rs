//! What becomes of a row whose log may have lost commits.
//!
//! A rewind gives positions out again, so it ends everything that remembers them: the page server's generation, and the
//! replicas. A take-over that can't trust its disks makes one unasked, since it can't tell whether it has lost anything.
//! Where a loss is certain or likely, the database waits for its disks, or for an operator.

use tidewell_core::{Generation, Position, SegmentId, Suspect};
use tidewell_wire::catalog::{Loss, Refusal};
use tidewell_wire::row::{Rewind, Segment, Usage};

use crate::Entry;
use crate::verdict::{Verdict, require};

impl Entry {
    pub(crate) fn require_whole(&self) -> Verdict {
        self.row.damage().map_or(Ok(()), |damage| Err(Refusal::Damaged(damage)))
    }

    pub(crate) fn roll_blindly(&mut self, replaces: SegmentId, segment: Segment, end: Position) -> Verdict {
        require(self.row.uploaded() <= end)?;
        self.roll(replaces, segment)?;
        self.rewind(end);
        Ok(())
    }

    fn rewind(&mut self, end: Position) {
        self.row.generation = self.row.generation.next();
        self.row.extras.rewind = Some(Rewind { term: self.row.term, generation: self.row.generation, end });
        while let Some(replica) = self.row.replicas.first() {
            self.remove_replica(replica.claim, Usage::default());
        }
    }

    pub(crate) fn lose(&mut self, version: u64, position: Position) -> Verdict {
        let row = &mut self.row;
        require(row.version == version && row.uploaded() < position && position <= row.position)?;
        row.extras.lost = Some(position);
        Ok(())
    }

    pub(crate) fn note_lost_object(&mut self, generation: Generation, applied: Option<Position>) -> Verdict {
        require(self.row.generation == generation)?;
        self.row.extras.lost_object = applied.map(|applied| (self.row.history(), applied));
        Ok(())
    }

    /// One that is still at the front has been confirmed, or its database sleeps. So the newest makes way.
    pub(crate) fn note_suspect(&mut self, suspect: Suspect, is_cleared: bool) -> Verdict {
        let suspects = &mut self.row.extras.suspects;
        if is_cleared {
            suspects.retain(|other| *other != suspect);
        } else if !suspects.contains(&suspect) {
            suspects.truncate(Suspect::KEPT_MAX - 1);
            suspects.push(suspect);
        }
        Ok(())
    }

    pub(crate) fn accept_loss(&mut self, loss: Loss) -> Verdict {
        self.require_live()?;
        let row = &mut self.row;
        match loss {
            Loss::Disks(segment) => {
                require(row.open_segment().is_some_and(|open| open.id == segment))?;
                row.extras.forsaken = Some(segment);
            }
            Loss::Commit { term, position } => {
                let end = row.uploaded();
                require(row.term == term && row.owner.is_none())?;
                require(row.extras.lost == Some(position) && end.next() == position)?;
                // Log nodes drop the segments of an earlier term that the row doesn't list.
                crate::terms::begin_next(row);
                row.position = end;
                row.segments.clear();
                self.rewind(end);
                // The old generation may have left objects, or have been about to settle the head.
                self.make_due();
            }
        }
        Ok(())
    }

    /// Drops the marks whose segments are gone.
    pub(crate) fn tidy_losses(&mut self) {
        let open = self.row.open_segment().map(|open| open.id);
        let row = &mut self.row;
        row.extras.forsaken.take_if(|segment| Some(*segment) != open);
        row.extras.given_up.take_if(|(segment, _)| Some(*segment) != open);
        row.extras.also_given_up.take_if(|(segment, _)| Some(*segment) != open);
        row.extras.anchors.take_if(|(segment, _)| Some(*segment) != open);
        if row.segments.is_empty() && row.extras.lost.take().is_some() {
            row.page_count = row.head.as_ref().map_or(0, |head| head.page_count);
        }
    }
}
