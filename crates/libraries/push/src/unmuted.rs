//! Keeps a copy that runs its own triggers from having a trigger's deletion made twice.
//!
//! A copy has real triggers if its program has created them, or if it is from release 0.3.0. It then sends a trigger's deletion
//! beside the change that set it off. A push doesn't say whether its copy is such a one, so none may hold both.
//! The inserts and updates of such triggers are refused anyway, since [they belong to the server](super::triggers).

use std::collections::BTreeSet;

use tidewell_hrana::Error;

use crate::refusal::{START_AFRESH, refusal};

/// The tables that a push's own changes have deleted from.
#[derive(Default)]
pub struct Deletions(BTreeSet<String>);

impl Deletions {
    pub fn note(&mut self, table: &str) {
        self.0.insert(table.to_owned());
    }

    pub fn require_apart(&self, by_triggers: &BTreeSet<String>) -> Result<(), Error> {
        let Some(table) = self.0.intersection(by_triggers).next() else { return Ok(()) };
        Err(refusal(format_args!(
            "it deletes from {table}, and sets off a trigger that does too. A copy that has created that trigger sends \
             its deletions, which would then be made twice, and this may be one. {START_AFRESH}. Create no trigger in a \
             copy, and push between two such writes"
        )))
    }
}
