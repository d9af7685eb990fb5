//! Deletion, the trash, and the way back from it.

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::names::split;

use crate::entry::Grave;
use crate::machine::Machine;
use crate::records::trash_bytes;
use crate::table::collect_from;
use crate::trash::{EVICTIONS_MAX, HELD_LOOK_EVERY_MS, counts_from};
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Entry, TableMut, hold, keys, names, read};

impl<T: TableMut> Machine<'_, T> {
    pub fn trash(&mut self, id: DatabaseId, version: u64) -> Verdict {
        self.edit(id, |machine, entry| {
            if entry.require_live().is_err() || entry.is_trashed() {
                return Ok(());
            }
            require(version >= entry.configured)?;
            entry.require_unprotected()?;
            let (at, from) = (machine.now, counts_from(machine.table, machine.now));
            let until = Timestamp(from.0.saturating_add(entry.row.settings.history_ms));
            entry.grave = Some(Grave::Trashed { at, until, has_name: true });
            entry.note_eviction(at);
            entry.row.version += 1;
            Ok(())
        })
    }

    /// For a database whose time in the trash is up.
    pub fn expire_trash(&mut self, id: DatabaseId) -> Verdict {
        if !hold::holds_in_trash(self.table, id) {
            return self.delete(id);
        }
        self.edit(id, |machine, entry| {
            if let Some(Grave::Trashed { until, .. }) = &mut entry.grave {
                until.0 = machine.now.0 + HELD_LOOK_EVERY_MS;
            }
            Ok(())
        })
    }

    pub fn trash_and_evict(&mut self, id: DatabaseId, version: u64) -> Verdict {
        self.trash(id, version)?;
        let row = self.row.clone();
        if let Some(team) = row.as_ref().and_then(|row| read::team(self.table, row.team.as_ref()?)) {
            let oldest = keys::trash_by_age(&team.name, None);
            for other in
                collect_from(self.table, &oldest, &oldest, EVICTIONS_MAX, |key, _| keys::last_id(key))
            {
                if other != id
                    && team
                        .quota
                        .stored_bytes
                        .is_some_and(|quota| trash_bytes(self.table, &team.name) > quota)
                {
                    self.delete(other)?;
                }
            }
        }
        self.row = row;
        Ok(())
    }

    pub fn erase(&mut self, id: DatabaseId, version: u64) -> Verdict {
        self.edit(id, |_, entry| require(version >= entry.configured || entry.require_live().is_err()))?;
        self.delete(id)
    }

    pub fn undelete(
        &mut self,
        id: DatabaseId,
        trashed_at: Timestamp,
        name: String,
        admit: fn(&T, &Entry) -> Verdict,
    ) -> Verdict {
        self.edit(id, |machine, entry| {
            let Some(Grave::Trashed { at, .. }) = entry.grave else {
                return entry.require_live().and(require(entry.row.own_name() == split(&name).0));
            };
            entry.require_live()?;
            require(at == trashed_at)?;
            let has_kept_name = entry.name().is_some() && entry.row.own_name() == split(&name).0;
            if !has_kept_name {
                let free = names::available(machine.table, &entry.row, &name)?;
                // One that came second must not get the admin's URL of the first.
                if entry.row.name != name || !is_0_3(machine.table) {
                    entry.row.name = free;
                }
            }
            entry.grave = None;
            entry.row.extras.expires_at = None;
            entry.row.version += 1;
            // So that a late copy of the deletion is refused.
            entry.configured = entry.row.version;
            crate::keyring::require_group(machine.table, &entry.row)?;
            admit(machine.table, entry)?;
            if !has_kept_name {
                machine.table.put(&keys::named(id), &machine.now.0.to_be_bytes());
            }
            Ok(())
        })
    }
}
