//! Deleted databases that can still be brought back.
//!
//! A trashed row is a whole database that can't wake, so its last commits are uploaded as ever. It keeps its name until its
//! computes have stopped, since one could otherwise answer for a later database of that name. It is deleted for good when
//! its history window has passed. Its bytes are billed, but count against no quota.

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::names::split;
use tidewell_wire::trash::{ListTrash, Trashed};

use crate::backup::hold;
use crate::entry::Grave;
use crate::op::{Machine, Verdict, require};
use crate::read::PAGE_MAX;
use crate::table::collect_from;
use crate::version::is_0_3;
use crate::{Entry, Table, TableMut, keys, ledger, names, read};

/// How much longer than its window a database may stay because the time was in doubt.
pub const OVERSTAY_MS_MAX: u64 = 60 * 60 * 1000;
/// The most that one `TrashAndEvict` erases.
const EVICTIONS_MAX: usize = 16;
/// How much longer a database stays whose time is up while a rebuild holds it.
const HELD_LOOK_EVERY_MS: u64 = 60 * 60 * 1000;

pub fn trashed(table: &impl Table, id: DatabaseId) -> Option<Trashed> {
    let entry = read::entry(table, id)?;
    let Some(Grave::Trashed { at, until, .. }) = entry.grave else { return None };
    Some(Trashed { row: entry.row, at, until })
}

pub fn list_trash(table: &impl Table, ListTrash { team, name, after, limit }: &ListTrash) -> Vec<Trashed> {
    let prefix = keys::trash_named(team.as_deref(), name.as_deref());
    let from =
        after.as_ref().map(|(name, id)| keys::with_id(&keys::trash_named(team.as_deref(), Some(name)), *id));
    let (from, limit) = (from.map(keys::after).unwrap_or_default(), PAGE_MAX.min(*limit as usize));
    let ids = collect_from(table, &prefix, &from, limit, |key, _| keys::last_id(key));
    ids.into_iter().filter_map(|id| trashed(table, id)).collect()
}

/// What a team's trashed databases store.
pub(crate) fn bytes(table: &impl Table, team: &str) -> u64 {
    table
        .get(&keys::trash_bytes(team))
        .map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

pub(crate) fn account(table: &mut impl TableMut, team: &str, before: Option<&Entry>, after: Option<&Entry>) {
    let [old, new] = [before, after]
        .map(|entry| entry.filter(|it| it.is_trashed()).map_or(0, |it| ledger::stored_bytes(&it.row)));
    if old != new {
        table.put(&keys::trash_bytes(team), &(bytes(table, team) + new - old).to_be_bytes());
    }
}

/// When a stay that begins `now` starts to count. The bound is for a time that was noted by a clock that was far ahead.
fn counts_from(table: &impl Table, now: Timestamp) -> Timestamp {
    let noted = table.get(keys::TRASH_FROM).and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes);
    Timestamp(noted.clamp(now.0, now.0 + OVERSTAY_MS_MAX))
}

pub(crate) fn count_from(table: &mut impl TableMut, time: Timestamp) {
    table.put(keys::TRASH_FROM, &time.0.to_be_bytes());
}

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
                    && team.quota.stored_bytes.is_some_and(|quota| bytes(self.table, &team.name) > quota)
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

impl Entry {
    pub fn is_trashed(&self) -> bool {
        matches!(self.grave, Some(Grave::Trashed { .. }))
    }

    pub(crate) fn trashed_until(&self) -> Option<Timestamp> {
        if let Some(Grave::Trashed { until, .. }) = self.grave {
            Some(until).filter(|_| !self.deleting)
        } else {
            None
        }
    }

    pub(crate) fn require_untrashed(&self) -> Verdict {
        if self.is_trashed() { Err(Refusal::NotFound) } else { Ok(()) }
    }

    pub(crate) fn require_unprotected(&self) -> Verdict {
        if self.row.settings.delete_protection { Err(Refusal::Protected) } else { Ok(()) }
    }

    pub(crate) fn trash_keys(&self) -> Vec<Vec<u8>> {
        let Some(Grave::Trashed { at, .. }) = self.grave else { return Vec::new() };
        let (team, name) = (self.row.team.as_deref(), Some(self.row.name.as_str()));
        let by_age = team.map(|team| keys::trash_by_age(team, Some(at)));
        let prefixes = [keys::trash_named(None, name), keys::trash_named(team, Some(self.row.own_name()))]
            .into_iter()
            .chain(by_age);
        prefixes.map(|prefix| keys::with_id(&prefix, self.row.id)).collect()
    }
}
