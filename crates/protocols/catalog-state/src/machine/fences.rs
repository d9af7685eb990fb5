//! What a restarted catalog records of the rows whose last changes it may have forgotten.

use tidewell_core::{DatabaseId, Handle, Incarnation, SegmentId};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::{DoubtedStep, Member, Owner, Process, Row, Segment, Unsettled, Usage};

use crate::machine::Machine;
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Entry, TableMut, terms};

/// Far more changes than a row can have between two heartbeats, by which the log nodes hear of them.
const FORGOTTEN_CHANGES_MAX: u64 = 1 << 10;

impl<T: TableMut> Machine<'_, T> {
    pub fn fence(
        &mut self,
        fenced: Vec<(DatabaseId, Option<Segment>)>,
        unsettled: Vec<(DatabaseId, Unsettled)>,
    ) -> Verdict {
        self.publish_nodes_again();
        if is_0_3(self.table) {
            crate::stops::note_fence(self.table, self.now);
        }
        for (database, next) in fenced {
            self.edit(database, |_, entry| entry.pass_the_forgotten(next)).ok();
        }
        for (database, mark) in unsettled {
            self.edit(database, |_, entry| entry.leave_unsettled(mark)).ok();
        }
        // Last, since a wake that a mark supposes had its term before this fence.
        terms::skip_terms(self.table);
        Ok(())
    }

    pub fn settle_segments(
        &mut self,
        database: DatabaseId,
        ruling: Result<Option<Segment>, Unsettled>,
    ) -> Verdict {
        self.edit(database, |_, entry| {
            require(entry.row.extras.unsettled.is_some())?;
            match ruling {
                Ok(next) => entry.pass_the_forgotten(next),
                Err(mark) => entry.leave_unsettled(mark),
            }
        })
    }
}

fn unknown_owner(taking_over: bool) -> Owner {
    Owner { process: Process { node: "unknown".into(), incarnation: Incarnation(0) }, claim: 0, taking_over }
}

impl Entry {
    fn pass_the_forgotten(&mut self, next: Option<Segment>) -> Verdict {
        self.require_live()?;
        if let Some((open, next)) = self.row.open_segment().zip(next) {
            self.roll(open.id, next)?;
        }
        self.leap();
        if self.row.extras.unsettled.take().is_some_and(|mark| mark.step == DoubtedStep::Wake) {
            // Its term stays used up, as if it had suspended with no commit.
            self.row.segments.retain(|segment| segment.end.is_some());
            self.row.owner = None;
        }
        Ok(())
    }

    fn leap(&mut self) {
        self.row.version += FORGOTTEN_CHANGES_MAX;
        self.row.generation.0 += FORGOTTEN_CHANGES_MAX;
    }

    /// Makes the row that of a database whose take-over waits. Branches, exports and much else would take an idle row's
    /// position for its last.
    fn suppose_a_wake(&mut self, mark: &Unsettled) -> Verdict {
        let (row, seen) = (&mut self.row, mark.segments.first().ok_or(Refusal::Superseded)?);
        require(row.owner.is_none() && !mark.disks.is_empty())?;
        let members = std::array::from_fn(|seat| {
            let (node, disk) = mark.disks[seat % mark.disks.len()].clone();
            Member { node, disk, handle: Handle(0), incarnation: Incarnation(0) }
        });
        terms::begin_next(row);
        let (id, term, first) = (SegmentId(!seen.0), row.term, row.position.next());
        row.segments.push(Segment { id, term, first, end: None, members, copies: Vec::new() });
        row.owner = Some(unknown_owner(true));
        Ok(())
    }

    /// Its replicas go, since the open segment may not be where the commits are.
    fn leave_unsettled(&mut self, mark: Unsettled) -> Verdict {
        self.require_live()?;
        match (mark.step, &mut self.row.owner) {
            (DoubtedStep::Wake, _) if self.row.extras.unsettled.is_none() => self.suppose_a_wake(&mark)?,
            // Or a revocation would be content with the old owner's answer.
            (DoubtedStep::Succession, Some(owner)) => *owner = unknown_owner(owner.taking_over),
            _ => {}
        }
        self.leap();
        while let Some(replica) = self.row.replicas.first() {
            self.remove_replica(replica.claim, Usage::default());
        }
        self.row.extras.unsettled = Some(mark.into());
        Ok(())
    }

    /// Refuses any change that takes the open segment of a marked row for its last, unless it lifts the mark.
    pub(crate) fn require_settled_since(&self, before: &Self) -> Verdict {
        let log = |row: &Row| (row.term, row.open_segment().map(|open| open.id));
        match before.row.extras.unsettled.as_ref().and(self.row.extras.unsettled.as_ref()) {
            Some(mark) if log(&self.row) != log(&before.row) || !self.row.replicas.is_empty() => {
                Err(Refusal::Conflict(format!("the database waits for {}", mark.awaited.advice())))
            }
            _ => Ok(()),
        }
    }
}
