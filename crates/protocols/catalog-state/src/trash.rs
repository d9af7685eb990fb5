//! Deleted databases that can still be brought back.
//!
//! A trashed row is a whole database that can't wake, so its last commits are uploaded as ever. It keeps its name until its
//! computes have stopped, since one could otherwise answer for a later database of that name. It is deleted for good when
//! its history window has passed. Its bytes are billed, but count against no quota.

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::trash::{ListTrash, Trashed};

use crate::entry::Grave;
use crate::records::{self, PAGE_MAX, trash_bytes};
use crate::table::collect_from;
use crate::verdict::Verdict;
use crate::{Entry, Table, TableMut, keys, quota};

/// How much longer than its window a database may stay because the time was in doubt.
pub const OVERSTAY_MS_MAX: u64 = 60 * 60 * 1000;
/// The most that one `TrashAndEvict` erases.
pub(crate) const EVICTIONS_MAX: usize = 16;
/// How much longer a database stays whose time is up while a rebuild holds it.
pub(crate) const HELD_LOOK_EVERY_MS: u64 = 60 * 60 * 1000;

pub fn trashed(table: &impl Table, id: DatabaseId) -> Option<Trashed> {
    let entry = records::entry(table, id)?;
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

pub(crate) fn account(table: &mut impl TableMut, team: &str, before: Option<&Entry>, after: Option<&Entry>) {
    let [old, new] = [before, after]
        .map(|entry| entry.filter(|it| it.is_trashed()).map_or(0, |it| quota::stored_bytes(&it.row)));
    if old != new {
        table.put(&keys::trash_bytes(team), &(trash_bytes(table, team) + new - old).to_be_bytes());
    }
}

/// When a stay that begins `now` starts to count. The bound is for a time that was noted by a clock that was far ahead.
pub(crate) fn counts_from(table: &impl Table, now: Timestamp) -> Timestamp {
    let noted = table.get(keys::TRASH_FROM).and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes);
    Timestamp(noted.clamp(now.0, now.0 + OVERSTAY_MS_MAX))
}

pub(crate) fn count_from(table: &mut impl TableMut, time: Timestamp) {
    table.put(keys::TRASH_FROM, &time.0.to_be_bytes());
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
