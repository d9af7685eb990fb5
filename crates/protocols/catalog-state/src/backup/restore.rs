//! The edits that bring a table from a backup up to date, and make it safe to use.

use tidewell_core::{
    DatabaseId, Generation, HeadRef, Incarnation, NodeName, PinId, Position, Term, Timestamp,
};
use tidewell_wire::rebuild::LEAP;
use tidewell_wire::row::{Owner, Pin, PinPurpose, Process, Row};

use super::{Chain, ids};
use crate::op::Machine;
use crate::{Entry, TableMut, keys, read};

/// What the store and the log nodes have of a database.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Replaces the row's.
    pub head: Option<HeadRef>,
    pub chain: Option<Chain>,
    /// The highest that any segment or object has.
    pub term: Term,
    pub generation: Generation,
    /// The pins that its large transactions' objects were uploaded under.
    pub uploads: Vec<PinId>,
    /// Some log nodes may have commits that the chain lacks, and a take-over finds.
    pub may_go_on: bool,
}

/// Whether these were created is for their objects to show, which must not be deleted meanwhile.
pub fn drop_intentions(table: &mut impl TableMut, now: Timestamp) {
    for id in ids(table) {
        if let Some(entry) = read::entry(table, id).filter(|entry| entry.is_intended()) {
            let mut machine = Machine::new(table, now);
            machine.unpin_ancestors(id);
            machine.save(Some(entry), None);
        }
    }
}

/// Makes a restored table one that no catalog has founded yet.
pub fn unfound(table: &mut impl TableMut) {
    table.delete(keys::BACKUP);
}

/// The name of a database whose own is lost or taken.
pub fn recovered_name(id: DatabaseId) -> String {
    format!("recovered-{id}")
}

/// Takes in a copy of a row from outside the backup, if it is news. Gives whether it adds a database.
pub fn adopt(table: &mut impl TableMut, now: Timestamp, mut row: Row) -> bool {
    let before = read::entry(table, row.id);
    let entry = match before.clone() {
        Some(entry) if entry.row.version >= row.version || entry.row.deleted => return false,
        Some(entry) => {
            let Row { name, team, .. } = entry.row.clone();
            let deleting = entry.deleting && !row.deleted;
            Entry { row: Row { name, team, ..row }, deleting, ..entry }
        }
        None if row.deleted || read::is_spent(table, row.id) => return false,
        None => {
            row.team.take_if(|team| read::team(table, team).is_none());
            if read::lookup(table, &row.name).is_some() {
                row.name = recovered_name(row.id);
            }
            Entry::new(row)
        }
    };
    let is_new = before.is_none();
    Machine::new(table, now).save(before, Some(entry));
    is_new
}

/// Gives a branch that the backup lacks its pin on one ancestor.
pub fn pin_ancestor(
    table: &mut impl TableMut,
    now: Timestamp,
    child: DatabaseId,
    ancestor: DatabaseId,
    at: Position,
) {
    Machine::new(table, now).pin_ancestor(child, ancestor, at);
}

/// Gives a restored row what was recovered, and puts it beyond every term, generation and version that the lost catalog
/// may have given out. If a segment is open its owner counts as dead, so it is taken over. `compute` stands in for an
/// owner that isn't known.
pub fn revive(
    table: &mut impl TableMut,
    now: Timestamp,
    id: DatabaseId,
    found: Recovered,
    compute: &NodeName,
) {
    let revived = Machine::new(table, now).edit(id, |machine, entry| {
        let row = &mut entry.row;
        row.version += LEAP << 8;
        row.term.0 = row.term.max(found.term).0 + LEAP;
        row.generation.0 = row.generation.max(found.generation).0 + LEAP;
        row.replicas.clear();
        row.head = found.head.or(row.head.take());
        let mut end = row.position;
        if let Some(chain) = found.chain {
            (row.segments, end) = (chain.segments, chain.end);
            row.position = row.open_segment().map_or(end, |open| open.first.previous());
            let stored = row.head.as_ref().map_or(0, |head| head.page_count);
            let exact = chain.page_count.or((end == row.uploaded()).then_some(stored));
            row.page_count = exact.unwrap_or(row.page_count);
        }
        let node = row.owner.as_ref().map_or(compute, |owner| &owner.process.node).clone();
        let process = Process { node, incarnation: Incarnation(0) };
        let is_open = row.open_segment().is_some();
        row.owner = is_open.then_some(Owner { process, claim: 0, taking_over: false });

        // Any commit in the log may be a large transaction or a restore whose pin is lost.
        let (term, uploaded) = (row.term, row.uploaded());
        let may_go_on = is_open && found.may_go_on;
        if end > uploaded || may_go_on {
            // A restore's pin lasts until the database is idle and uploaded, and an upload's until its position is.
            let until_idle = PinPurpose::Restore { position: uploaded, term };
            let until_end = PinPurpose::Upload { position: end, term };
            let history = (Pin::ALL_HISTORY, if may_go_on { until_idle.clone() } else { until_end });
            for (pin, purpose) in
                found.uploads.into_iter().map(|pin| (pin, until_idle.clone())).chain([history])
            {
                machine.put_pin(entry, Pin { id: pin, database: id, purpose });
            }
        }
        machine.drop_spent_pins(entry);
        Ok(())
    });
    revived.expect("the row exists");
}
