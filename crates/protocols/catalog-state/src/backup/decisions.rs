//! What the log nodes are to note of an op, beside that there was one. It goes by what came of the op.

use tidewell_core::DatabaseId;
use tidewell_wire::catalog::Command;
use tidewell_wire::notes::Decision;

use crate::{Entry, Op, Outcome, RowChange};

pub fn asked_decision(op: &Op) -> Option<(DatabaseId, Decision)> {
    let Op::Command(command) = op else { return None };
    Some(match command.bare() {
        Command::Erase { database, .. } | Command::Delete { database } => (*database, Decision::Erasure),
        Command::Rename { database, .. } => (*database, Decision::Renaming),
        Command::Configure { database, .. } | Command::SetExpiry { database, .. } => {
            (*database, Decision::Settings)
        }
        Command::Create { row, branch_of: None } if row.extras.resets.is_none() => {
            row.head.as_ref().map(|_| (row.id, Decision::Import))?
        }
        Command::Create { row, .. } | Command::CreateBranch { row, .. } => {
            row.extras.resets.map_or((row.id, Decision::Branching), |old| (old, Decision::Reset))
        }
        _ => return None,
    })
}

/// What the op `asked` for, unless that was refused, and every deletion and undeletion that it has brought about.
pub fn decisions(asked: Option<(DatabaseId, Decision)>, outcome: &Outcome) -> Vec<(DatabaseId, Decision)> {
    let is_in_use = |entry: &Entry| entry.require_live().is_ok() && !entry.is_trashed();
    let is_handed_on = |tokens| {
        let mut rows = outcome.rows.iter().flat_map(|change| &change.after);
        rows.any(|heir| is_in_use(heir) && heir.row.token_id() == tokens)
    };
    let mut decided = Vec::from_iter(asked.filter(|_| outcome.applied.verdict.is_ok()));
    for change in &outcome.rows {
        let RowChange { before: Some(before), after: Some(after) } = change else { continue };
        let (id, tokens) = (before.row.id, before.row.token_id());
        let (own, heirs) = match (is_in_use(before), is_in_use(after)) {
            (true, false) if is_handed_on(tokens) => {
                decided.extend(before.row.extras.awaits_upload.then_some((id, Decision::Upload)));
                continue;
            }
            (true, false) => (Decision::Deletion, Decision::HeirsDeletion),
            (false, true) if before.is_trashed() => (Decision::Undeletion, Decision::HeirsUndeletion),
            _ => continue,
        };
        decided.retain(|it| *it != (id, Decision::Erasure));
        decided.push((id, own));
        decided.extend((tokens != id).then_some((tokens, heirs)));
    }
    decided
}
