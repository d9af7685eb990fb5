//! Renaming.

use tidewell_core::DatabaseId;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Row;

use crate::machine::Machine;
use crate::names::available;
use crate::verdict::{Verdict, require};
use crate::version::{is_0_3, is_0_4};
use crate::{Entry, TableMut, keys};

impl<T: TableMut> Machine<'_, T> {
    /// A refusal for the name is final, since a late copy of the command could otherwise find that free.
    pub(crate) fn rename_once(&mut self, id: DatabaseId, version: u64, name: String) -> Verdict {
        let verdict = self.edit(id, |machine, entry| machine.rename(entry, version, name));
        if matches!(verdict, Err(Refusal::NameTaken | Refusal::Conflict(_))) && is_0_3(self.table) {
            self.edit(id, |_, entry| entry.configure(version, entry.row.settings.clone()))?;
        }
        verdict
    }

    pub(crate) fn rename(&mut self, entry: &mut Entry, version: u64, name: String) -> Verdict {
        entry.require_live()?;
        entry.require_untrashed()?;
        if entry.row.extras.next_name.clone().unwrap_or_else(|| entry.row.full_name()) == name {
            return Ok(());
        }
        require(version >= entry.configured && entry.row.extras.next_name.is_none())?;
        available(self.table, &entry.row, &name)?;
        entry.row.extras.next_name = Some(name);
        entry.row.version += 1;
        entry.configured = entry.row.version;
        Ok(())
    }

    /// Gives `new` the name of `old`, and all that its users keep with a name.
    pub(crate) fn succeed(&mut self, old: &mut Row, new: &mut Row) {
        (new.name, new.settings, new.token_epoch) = (old.name.clone(), old.settings.clone(), old.token_epoch);
        (new.extras.group, new.extras.expires_at) = (old.extras.group.clone(), old.extras.expires_at);
        (new.extras.replaces, new.extras.keys_off) = (Some(old.token_id()), old.extras.keys_off.clone());
        if is_0_4(self.table) {
            crate::budgets::carry(self.now, old, new);
        }
        // If it were undeleted with those tokens, it would lack their later revocations. No token has the new id.
        (old.extras.former_token_id, old.extras.replaces) = (new.extras.replaces, Some(new.id));
        self.table.put(&keys::named(new.id), &self.now.0.to_be_bytes());
        if let Some(suspension) = self.table.get(&keys::suspended_database(old.id)) {
            self.table.put(&keys::suspended_database(new.id), &suspension);
        }
    }

    /// For a database that has no compute. One could otherwise answer for a later database of the old name.
    pub(crate) fn finish_renaming(&mut self, entry: &mut Entry) {
        if let Some(wanted) = entry.row.extras.next_name.take()
            && entry.require_live().and(entry.require_untrashed()).is_ok()
            && let Ok(name) = available(self.table, &entry.row, &wanted)
        {
            entry.row.name = name;
            self.table.put(&keys::named(entry.row.id), &self.now.0.to_be_bytes());
        }
    }
}
