//! Names the decisions on databases that a backup lacks, from the log nodes' notes of them.
//!
//! A note has no name and no verdict, so nothing is done again here. But a deleted database's tokens must not wait for
//! an operator's choice, which is one for all tokens.

use std::collections::BTreeMap;

use tidewell_catalog_state::backup::{decision, revoke};
use tidewell_catalog_state::{TableMut, read};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::Decision;

use crate::raft::Batch;

/// Where the latest of each kind is in the backup.
pub type Decisions = BTreeMap<(DatabaseId, Decision), Progress>;

pub fn decisions_in(era: u64, batches: &[(u64, Batch)]) -> Decisions {
    let ops = batches.iter().flat_map(|(index, batch)| batch.ops.iter().map(move |op| (*index, op)));
    ops.filter_map(|(index, op)| Some((decision(op)?, Progress { era, index }))).collect()
}

/// Gives the report's lines on those after `reached`. Tokens must have been suspended by now, if they are to be.
pub fn account_for(
    table: &mut impl TableMut,
    now: Timestamp,
    era: u64,
    noted: &Decisions,
    reached: Progress,
) -> Vec<String> {
    let mut lines = Vec::new();
    for (&(id, decision), _) in noted.iter().filter(|(_, at)| **at > reached) {
        let is_deleted = noted.get(&(id, Decision::Deletion)) > noted.get(&(id, Decision::Undeletion));
        let Some(row) = read::row(table, id) else {
            lines.extend((decision == Decision::Branching && !is_deleted).then(|| {
                format!(
                    "A branch with the id {id} has left no trace in the store. If you can find its objects, put them \
                     back and rebuild again before you allow deletion."
                )
            }));
            continue;
        };
        let (name, is_trashed) = (row.name, read::trashed(table, id).is_some());
        let undone = match decision {
            _ if row.deleted => continue,
            Decision::Deletion if is_deleted && is_trashed => format!("an erasure of database {name}"),
            Decision::Deletion if is_deleted => {
                revoke(table, now, era, id);
                format!("a deletion of database {name}, whose tokens are therefore revoked")
            }
            _ if is_deleted => continue,
            Decision::Undeletion if is_trashed => {
                format!("an undeletion of database {name}, whose id is {id}")
            }
            Decision::Renaming => format!("a renaming of database {name}"),
            Decision::Settings => format!("a change to the settings or the expiry of database {name}"),
            Decision::Reset => format!("a reset of database {name}"),
            Decision::Deletion | Decision::Undeletion | Decision::Branching => continue,
        };
        lines.push(format!("The backup lacks {undone}. Repeat that call, unless it was refused."));
    }
    lines
}
