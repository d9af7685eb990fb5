//! Keeps a copy of release 0.3.0, which runs its own triggers, from having a trigger's deletion made twice.
//!
//! Such a copy sends that deletion beside the change that set it off. A push doesn't say whether its copy is muted, so until
//! that is certain, it may not hold both.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, StmtResult};
use tidewell_sqlite::sys::SQLITE_DELETE;

use super::change::Change;
use super::triggers::Triggers;
use crate::refusal::{START_AFRESH, refusal};

/// The tables that a push has deleted from.
#[derive(Default)]
pub struct Deletions {
    by_changes: BTreeSet<String>,
    by_triggers: BTreeSet<String>,
}

impl Deletions {
    pub fn after(
        &mut self,
        triggers: &Triggers,
        change: &Change<'_>,
        result: &StmtResult,
    ) -> Result<(), Error> {
        if change.action() == SQLITE_DELETE && result.affected_row_count > 0 {
            self.by_changes.insert(change.table.clone());
        }
        self.by_triggers.extend(triggers.may_delete_from(change).cloned());
        let Some(table) = self.by_changes.intersection(&self.by_triggers).next() else { return Ok(()) };
        Err(refusal(format_args!(
            "it deletes from {table}, and sets off a trigger that does too. A copy from release 0.3.0 sends its triggers' \
             deletions, which would then be made twice, and this may be one. {START_AFRESH}. Push any write and then \
             pull, before you make both of these"
        )))
    }
}
