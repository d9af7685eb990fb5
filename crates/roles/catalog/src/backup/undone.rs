//! Names the decisions on databases that a backup lacks, from the log nodes' notes of them.
//!
//! A note has no name or setting, so nothing is done again here. But a deleted database's tokens must not wait for
//! an operator's choice, which is one for all tokens.

use std::collections::BTreeSet;
use std::iter::repeat;
use std::ops::RangeInclusive;

use tidewell_catalog_state::backup::{ids, recovered_name, revoke};
use tidewell_catalog_state::{Table, TableMut, read};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::Decision;
use tidewell_wire::row::Row;

use crate::member::Member;
use crate::saved::Decisions;

pub fn decisions_at(member: &Member, era: u64, indexes: RangeInclusive<u64>) -> Decisions {
    let verdicts = member.state.verdicts().at(indexes).into_iter();
    verdicts.flat_map(|(index, it)| it.decisions.into_iter().zip(repeat(Progress { era, index }))).collect()
}

/// Whether a deletion is noted, and no undeletion after it.
fn stands(noted: &Decisions, id: DatabaseId, [deletion, undeletion]: [Decision; 2]) -> bool {
    noted.get(&(id, deletion)).is_some_and(|at| Some(at) >= noted.get(&(id, undeletion)))
}

/// The rows that have a deleted database's tokens, since the backup lacks the reset that handed those on.
fn forerunners_of_deleted(table: &impl Table, noted: &Decisions) -> BTreeSet<DatabaseId> {
    let has_ended = |id| stands(noted, id, [Decision::HeirsDeletion, Decision::HeirsUndeletion]);
    if !noted.keys().any(|(id, _)| has_ended(*id)) {
        return BTreeSet::new();
    }
    // A row that was made up from its objects doesn't know whose tokens it had.
    let has_tokens = |row: Row| has_ended(row.token_id()) && row.name != recovered_name(row.token_id());
    ids(table).into_iter().filter(|id| read::row(table, *id).is_some_and(has_tokens)).collect()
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
    let noted = Decisions::from_iter(noted.clone().into_iter().filter(|(_, at)| *at > reached));
    let forerunners = forerunners_of_deleted(table, &noted);
    let lacking = noted.keys().copied().chain(forerunners.iter().map(|id| (*id, Decision::Deletion)));
    for (id, decision) in BTreeSet::from_iter(lacking) {
        let is_deleted =
            forerunners.contains(&id) || stands(&noted, id, [Decision::Deletion, Decision::Undeletion]);
        let Some(row) = read::row(table, id) else {
            let made = match decision {
                Decision::Branching if !is_deleted => "A branch",
                Decision::Import if !is_deleted => "An imported or copied database",
                _ => continue,
            };
            lines.push(format!(
                "{made} with the id {id} has left no trace in the store. If you can find its objects, put them back and \
                 rebuild again before you allow deletion."
            ));
            continue;
        };
        let (name, is_trashed) = (row.name, read::trashed(table, id).is_some());
        let undone = match decision {
            _ if row.deleted => continue,
            Decision::Erasure => format!("an erasure of database {name}, whose id is {id}"),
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
            Decision::Upload => format!("an upload to database {name}"),
            Decision::Reset => format!("a reset of database {name}"),
            Decision::Deletion | Decision::Undeletion | Decision::Branching | Decision::Import => continue,
            Decision::HeirsDeletion | Decision::HeirsUndeletion => continue,
        };
        lines.push(format!("The backup lacks {undone}. Repeat that call, unless it was refused."));
    }
    lines
}
