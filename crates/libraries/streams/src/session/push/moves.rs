//! Refuses a push in which a child's triggers would miss its parent, since [actions](super::actions) run late.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value};

use super::change::Change;
use super::keys::{Key, Keys, list};
use super::refusal;

/// By table, hashes of the keys that its rows have changed from, and to.
#[derive(Default)]
pub struct Moves(BTreeMap<String, [BTreeSet<u64>; 2]>);

impl Moves {
    pub fn note(&mut self, table: &str, key: &Key, old: &[Value], new: &[Value]) {
        let [left, taken] = self.0.entry(table.to_owned()).or_default();
        left.insert(key.hash(old));
        taken.insert(key.hash(new));
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        super::rename(&mut self.0, old, new);
    }

    /// The tables in which a parent has left a change's row behind, unless the change makes it follow.
    pub fn parents_ahead(
        &self,
        connection: &Connection,
        keys: &Keys,
        change: &Change<'_>,
    ) -> Result<Vec<String>, Error> {
        let mut parents = Vec::new();
        for (reference, key) in &keys.references {
            if let Some([left, taken]) = self.0.get(&reference.parent)
                && let Some(old) =
                    change.read_before(connection, &list(&reference.from, ", ", |name, _| name))?
            {
                let [new, old] = [change.applied(&reference.from, &old), old].map(|it| key.hash(&it));
                if left.contains(&old) && (new == old || !taken.contains(&new)) {
                    parents.push(reference.parent.clone());
                }
            }
        }
        Ok(parents)
    }
}

pub fn wrong_parent(child: &str, parent: &str) -> Error {
    refusal(format_args!(
        "it changes or reuses a key of {parent}, so the triggers of {child} may reach the wrong parent. Save what only this \
         copy has, delete its files, and write that again in a new copy. Push and pull before and after each change of a key"
    ))
}
