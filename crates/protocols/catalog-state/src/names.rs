//! Giving a database a name.
//!
//! A command asks for `NAME.TEAM`, which must be free in the team. The row gets plain `NAME` if no other row has that, and
//! keeps what it got. So the admin's URLs never pass to another database while theirs has its name.
//! A command that asks for plain `NAME`, as all did up to 3674eee, needs that to be free in the cluster.

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::names::{host_label, join, name_in_label, split};
use tidewell_wire::row::Row;

use crate::op::{Machine, Verdict, require};
use crate::version::{is_0_3, is_0_4};
use crate::{Entry, Table, TableMut, keys};

/// The name that a row gets if it asks for this one.
pub(crate) fn available(table: &impl Table, row: &Row, wanted: &str) -> Result<String, Refusal> {
    let is_taken =
        |team, name: &str| table.get(&keys::name(team, name)).is_some_and(|id| keys::last_id(&id) != row.id);
    let ((name, asked_in), team) = (split(wanted), row.team.as_deref());
    if is_taken(team, name) || asked_in.is_none() && is_taken(None, name) {
        return Err(Refusal::NameTaken);
    }
    if let Some(team) = asked_in.and(team) {
        let label = host_label(name, team);
        if let Some(twin) =
            name_in_label(name, team).into_iter().chain([&*label]).find(|it| is_taken(Some(team), it))
        {
            return Err(Refusal::Conflict(format!(
                "`{name}` would share a host name with the database `{twin}`"
            )));
        }
    }
    Ok(join(name, team.filter(|_| is_taken(None, name))))
}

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

/// A token that reaches the database by its new name may read none of the history from before.
pub(crate) fn note_renaming(table: &impl Table, now: Timestamp, before: Option<&Entry>, after: &mut Entry) {
    if let Some(before) = before.filter(|it| it.row.name != after.row.name && is_0_4(table)) {
        let shared = before.row.name.bytes().zip(after.row.name.bytes()).take_while(|(a, b)| a == b).count();
        let earlier = before.row.extras.renamed.map_or(u8::MAX, |(_, shared)| shared);
        after.row.extras.renamed = Some((now, shared.min(earlier.into()) as u8));
    }
}
