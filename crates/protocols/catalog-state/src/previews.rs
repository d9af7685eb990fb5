//! A database's expiry, and a branch's reset.
//!
//! A reset creates a new branch, which takes the old one's name, settings and tokens as that goes to the trash. So an id
//! and a position never name two states.

use tidewell_core::{DatabaseId, Timestamp, mix};
use tidewell_wire::audit::{AuditEntry, Author, CallKind};
use tidewell_wire::catalog::Refusal;

use crate::op::{Machine, Verdict, require};
use crate::{Entry, TableMut, audit, keys, quota, read};

/// How long a branch stays stopped if its reset's gateway dies.
const HALT_MS: u64 = 5000;

impl<T: TableMut> Machine<'_, T> {
    /// A compute that still served `old` could answer for `new`, so one that is awake is only halted.
    pub(crate) fn reset(&mut self, old: DatabaseId, new: &mut Entry) -> Verdict {
        let entry = read::entry(self.table, old).filter(|it| it.require_live().is_ok() && !it.is_trashed());
        let entry = entry.ok_or_else(|| {
            Refusal::Conflict("another call has reset or deleted the branch meanwhile".into())
        })?;
        entry.require_unprotected()?;
        if let Some(team) = entry.row.team.as_ref().and_then(|team| read::team(self.table, team)) {
            quota::admit(self.table, &team, new)?;
        }
        if entry.is_awake() {
            self.edit(old, |machine, entry| {
                entry.row.extras.halted_until.get_or_insert(Timestamp(machine.now.0 + HALT_MS));
                Ok(())
            })?;
            return Err(Refusal::StillAwake);
        }
        self.trash(old, u64::MAX)?;
        // If it were undeleted with those tokens, it would lack their later revocations. No token has the new id.
        let token_id = Some(entry.row.token_id());
        self.edit(old, |_, Entry { row, .. }| {
            (row.extras.former_token_id, row.extras.replaces) = (token_id, Some(new.row.id));
            Ok(())
        })?;
        let (old, new) = (entry.row, &mut new.row);
        (new.name, new.settings, new.token_epoch) = (old.name, old.settings, old.token_epoch);
        (new.extras.group, new.extras.expires_at) = (old.extras.group, old.extras.expires_at);
        (new.extras.replaces, new.extras.keys_off) = (token_id, old.extras.keys_off);
        self.table.put(&keys::named(new.id), &self.now.0.to_be_bytes());
        if let Some(suspension) = self.table.get(&keys::suspended_database(old.id)) {
            self.table.put(&keys::suspended_database(new.id), &suspension);
        }
        Ok(())
    }

    /// Ends whatever of a row has run out, but for its time in the trash.
    pub(crate) fn lapse(&mut self, id: DatabaseId) -> Verdict {
        if let Some(entry) = read::entry(self.table, id)
            && entry.expiry().is_some_and(|at| at <= self.now)
        {
            self.trash(id, u64::MAX)?;
            let deletion = AuditEntry {
                id: (self.now, mix(id.0 as u64) as u32),
                by: Author::Expiry,
                method: "DELETE".into(),
                path: format!("/api/v1/databases/{}", entry.row.own_name()),
                team: entry.row.team,
                database: None,
                body: String::new(),
                status: Some(204),
            };
            audit::record(self.table, self.now, deletion, Some(CallKind::Deletion));
        }
        self.edit(id, |machine, entry| {
            entry.row.extras.halted_until.take_if(|until| *until <= machine.now);
            machine.drop_spent_pins(entry);
            Ok(())
        })
    }
}

impl Entry {
    /// When it is to go to the trash. Protection outranks that.
    pub fn expiry(&self) -> Option<Timestamp> {
        let may_go =
            |_: &_| self.require_live().and(self.require_untrashed()).and(self.require_unprotected()).is_ok();
        self.row.extras.expires_at.filter(may_go)
    }

    pub(crate) fn set_expiry(&mut self, version: u64, at: Option<Timestamp>) -> Verdict {
        self.require_live().and(self.require_untrashed())?;
        if version < self.configured {
            return require(self.row.extras.expires_at == at);
        }
        self.row.extras.expires_at = at;
        self.row.version += 1;
        self.configured = self.row.version;
        Ok(())
    }
}
