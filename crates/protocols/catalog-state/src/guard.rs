//! A call by name takes effect on the database that its caller found, while the caller's token stands, or is refused.

use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::guard::{Guard, Named, TeamToken};

use crate::op::{Machine, Verdict};
use crate::{Table, TableMut, read};

fn stands(table: &impl Table, TeamToken { team, team_id, epoch, serial }: &TeamToken) -> bool {
    read::revocations(table, team)
        .is_some_and(|(id, revoked)| id == *team_id && !revoked.cover(*epoch, *serial))
}

/// A database that is merely deleted hasn't moved. Each command has an answer of its own for that.
fn has_moved(table: &impl Table, named: &Named, command: &Command) -> bool {
    let Some(row) = read::row(table, named.database).filter(|row| !row.name.is_empty()) else {
        return read::lookup(table, &named.full_name).is_some();
    };
    match (Named::from(&row), command) {
        // A copy of the renaming itself.
        (now, Command::Rename { name, .. }) if now.full_name == *name => now.token_id != named.token_id,
        (now, _) => now != *named,
    }
}

impl<T: TableMut> Machine<'_, T> {
    pub(crate) fn require_guard(
        &self,
        Guard { tokens, expires, named }: &Guard,
        command: &Command,
    ) -> Verdict {
        let is_repeat = matches!(command, Command::Create { row, .. } | Command::CreateBranch { row, .. }
            if read::row(self.table, row.id).is_some_and(|made| !made.deleted));
        if is_repeat {
            Ok(())
        } else if expires.is_some_and(|at| at <= self.now) || !tokens.iter().all(|it| stands(self.table, it))
        {
            Err(Refusal::TokenEnded)
        } else if named.as_ref().is_some_and(|named| has_moved(self.table, named, command)) {
            Err(Refusal::Moved)
        } else {
            Ok(())
        }
    }
}
