//! A database's expiry, and a branch's reset.
//!
//! A reset creates a new branch, which takes the old one's name, settings and tokens as that goes to the trash. So an id
//! and a position never name two states.

use tidewell_core::{DatabaseId, Timestamp, mix};
use tidewell_wire::audit::{AuditEntry, Author, CallKind};
use tidewell_wire::catalog::Refusal;

use crate::machine::Machine;
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Entry, TableMut, audit, quota, read};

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
        if let Some(setting) = entry.row.settings.limits.block_on_writes().filter(|_| is_0_3(self.table)) {
            return Err(Refusal::Blocked(setting.into()));
        }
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
        self.edit(old, |machine, old| {
            machine.succeed(&mut old.row, &mut new.row);
            Ok(())
        })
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
