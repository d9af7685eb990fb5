//! Runs a drop's `ON DELETE` actions after all, for a migration that saved the rows which they reach and puts them back.
//!
//! Such a migration was written for SQLite's drop, and this gives it SQLite's rows. It loses nothing that it hadn't
//! saved, since every table that the actions reach must have been copied.

use std::collections::BTreeMap;

use tidewell_hrana::Error;

use super::copies::Fill;
use crate::connection::Connection;
use crate::session::references::{Action, Reference};
use crate::sql::{Copying, quoted};

pub(super) struct PutBack {
    /// As they were at the drop.
    references: Vec<Reference>,
    /// Each copy, with the table that it saves.
    saved: BTreeMap<String, String>,
}

impl PutBack {
    /// `None` unless each of `holders` that an action would reach has been saved.
    pub fn plan(
        fills: &BTreeMap<String, Fill>,
        holders: &BTreeMap<String, bool>,
        references: &[Reference],
    ) -> Option<Self> {
        let saved: BTreeMap<_, _> =
            fills.iter().map(|(copy, fill)| (copy.clone(), fill.copying.from.clone())).collect();
        let is_safe =
            holders.iter().all(|(holder, is_spared)| !is_spared || saved.values().any(|it| it == holder));
        let references: Vec<_> =
            references.iter().filter(|it| holders.contains_key(&it.child)).cloned().collect();
        (is_safe && references.iter().all(|it| it.on_delete != Action::SetDefault))
            .then_some(Self { references, saved })
    }

    pub fn is_begun_by(&self, insert: &str) -> bool {
        Copying::parse(insert).is_some_and(|it| self.saved.get(&it.from) == Some(&it.into))
    }

    /// Does nothing, and gives false, unless the keys are among those that there are `now`.
    pub fn run_actions(&self, connection: &Connection, now: &[Reference]) -> Result<bool, Error> {
        if !self.references.iter().all(|reference| now.contains(reference)) {
            return Ok(false);
        }
        for reference in &self.references {
            let child = format!("{}.{} AS c", reference.schema, quoted(&reference.child));
            let nulls: Vec<_> =
                reference.from.iter().map(|name| format!("{} = NULL", quoted(name))).collect();
            let action = match reference.on_delete {
                Action::Cascade => format!("DELETE FROM {child}"),
                Action::SetNull => format!("UPDATE {child} SET {}", nulls.join(", ")),
                Action::SetDefault | Action::None => continue,
            };
            connection.run_own(&format!("{action} WHERE {}", reference.has_key()), &[])?;
        }
        Ok(true)
    }
}
