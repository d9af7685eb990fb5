//! What the state knows of its own backup, and how a table restored from one is made safe to use.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, HeadRef, Incarnation, Timestamp};
use tidewell_wire::catalog::Command;

use crate::op::Machine;
use crate::table::collect;
use crate::{Op, Table, TableMut, keys};

/// Far more wakes or assignments than one row can have had since its last backup.
const LEAP: u64 = 1 << 24;

/// A backup is a *base*, which is the whole table at one index of Raft's log, and the log's entries since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// How many times the catalog has been rebuilt. Raft's indexes start again each time.
    pub era: u64,
    /// The last index that the store holds. Absent until the era's first base.
    pub through: Option<u64>,
    pub base_bytes: u64,
    pub log_bytes: u64,
    pub log_objects: u64,
}

impl Format for Backup {
    const NAME: &'static str = "backup record";
    const MAGIC: [u8; 4] = *b"TWbk";
    const VERSION: u16 = 1;
}

/// Whether an op is worth a backup by itself. The others are saved along with the next that is.
pub fn is_news(op: &Op) -> bool {
    !matches!(op, Op::Node { .. } | Op::BackedUp(_) | Op::Command(Command::Meter { .. }))
}

pub fn ids(table: &impl Table) -> Vec<DatabaseId> {
    let is_row = |key: &[u8]| key.len() == keys::ROWS.len() + size_of::<DatabaseId>();
    collect(table, keys::ROWS, |key, _| is_row(key).then(|| keys::last_id(key)))
        .into_iter()
        .flatten()
        .collect()
}

/// The lost catalog may have created these databases since, so their objects must be reported and not deleted.
pub fn drop_intentions(table: &mut impl TableMut, now: Timestamp) {
    for id in ids(table) {
        if let Some(entry) = crate::read::entry(table, id).filter(|entry| entry.is_intended()) {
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

/// Puts a restored row beyond every term, generation and version that the lost catalog may have given out, and
/// gives it `newer_head`, which the lost catalog may have recorded. Its owner counts as dead, so it is taken over.
pub fn revive(table: &mut impl TableMut, now: Timestamp, id: DatabaseId, newer_head: Option<HeadRef>) {
    let revived = Machine::new(table, now).edit(id, |_, entry| {
        let row = &mut entry.row;
        row.version += LEAP << 8;
        row.term.0 += LEAP;
        row.generation.0 += LEAP;
        row.replicas.clear();
        if let Some(owner) = &mut row.owner {
            owner.process.incarnation = Incarnation(!owner.process.incarnation.0);
        }
        if let Some(head) = newer_head {
            if row.owner.is_none() && head.position > row.position {
                (row.position, row.page_count) = (head.position, head.page_count);
            }
            row.head = Some(head);
        }
        Ok(())
    });
    revived.expect("the row exists");
}
