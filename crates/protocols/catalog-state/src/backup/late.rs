//! Commands from beyond a gap in the backup.
//!
//! The log holds what was proposed, and not what came of it, so without the entries before them their verdicts may
//! differ. None of them may therefore do anything that can't be undone: an erasure only fills the trash, nothing is
//! evicted from that, and no id is spent.

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::{adopt, recovered_name};
use crate::entry::Grave;
use crate::machine::Machine;
use crate::verdict::{Verdict, require};
use crate::{TableMut, apply, ledger, names, read};

/// Whether a command holds something that neither the store nor the log nodes can tell a rebuild.
pub fn is_replayed(command: &Command) -> bool {
    use Command::{Configure, Create, Delete, Erase, Trash, TrashAndEvict, Undelete, UndeleteAsNew};
    is_about_a_team(command)
        || matches!(
            command,
            Create { .. }
                | Configure { .. }
                | Trash { .. }
                | TrashAndEvict { .. }
                | Undelete { .. }
                | UndeleteAsNew { .. }
                | Delete { .. }
                | Erase { .. }
                | Command::Rename { .. }
                | Command::SetExpiry { .. }
                | Command::DeleteTeam { .. }
        )
}

pub fn is_about_a_team(command: &Command) -> bool {
    matches!(
        command,
        Command::CreateTeam { .. }
            | Command::ConfigureTeam { .. }
            | Command::SetTerms { .. }
            | Command::ChangeKeyring { .. }
    )
}

/// Applies a command that was proposed `at` that time. Every database that has commits must have its row by now.
pub fn replay(table: &mut impl TableMut, at: Timestamp, command: Command) -> Verdict {
    let mut machine = Machine::new(table, at);
    match command {
        Command::Create { row, .. } => machine.create_late(*row),
        Command::Trash { database, version }
        | Command::TrashAndEvict { database, version }
        | Command::Erase { database, version } => machine.trash_late(database, version),
        Command::Delete { database } => machine.trash_late(database, u64::MAX),
        Command::Configure { database, version, settings } => machine.edit(database, |_, entry| {
            // The row had come at least this far, and later commands are judged by that.
            entry.row.version = entry.row.version.max(version);
            entry.configure(version, settings)
        }),
        Command::Undelete { database, trashed_at, name }
        | Command::UndeleteAsNew { database, trashed_at, name } => {
            // The deletion that it names may be in the gap.
            let known = read::trashed(machine.table, database).map_or(trashed_at, |it| it.at);
            machine.undelete(database, known.min(trashed_at), name, ledger::readmit_database)
        }
        Command::Rename { database, version, name } => machine.edit(database, |machine, entry| {
            entry.row.version = entry.row.version.max(version);
            // No compute goes on after a rebuild.
            machine.finish_renaming(entry);
            machine.rename(entry, version, name).map(|()| machine.finish_renaming(entry))
        }),
        other => apply(table, at, other.into()).applied.verdict,
    }
}

impl<T: TableMut> Machine<'_, T> {
    fn create_late(&mut self, mut row: Row) -> Verdict {
        row.extras.sent_in_era = None;
        match read::entry(self.table, row.id) {
            Some(found) if found.row.name == recovered_name(row.id) => self.christen(found, row),
            Some(_) => Ok(()),
            // Its objects would have given it a row, so it was refused or has been erased.
            None if row.head.is_some() || read::is_spent(self.table, row.id) => Ok(()),
            None => {
                let row = Row { version: 1, name: names::available(self.table, &row, &row.name)?, ..row };
                ledger::admit_database(self.table, &crate::Entry::new(row.clone()))?;
                adopt(self.table, self.now, row);
                Ok(())
            }
        }
    }

    fn trash_late(&mut self, id: DatabaseId, version: u64) -> Verdict {
        self.edit(id, |machine, entry| {
            if entry.require_live().is_ok() && !entry.is_trashed() {
                require(version >= entry.configured)?;
                entry.require_unprotected()?;
                entry.grave = Some(Grave::Trashed { at: machine.now, until: machine.now, has_name: true });
                entry.row.version += 1;
            }
            Ok(())
        })
    }
}
