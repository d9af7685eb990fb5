//! A call by name takes effect on the database that its caller found, while the caller's token stands, or is refused.

use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::guard::{Guard, Named, TeamToken};
use tidewell_wire::keyring::{Key, Purpose, Reach, Terms};

use crate::machine::Machine;
use crate::table::collect_from;
use crate::verdict::Verdict;
use crate::{Table, TableMut, keys, read};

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

/// A reset or an upload takes another's place, and a token with a prefix can't undelete.
fn adds_database(command: &Command) -> bool {
    matches!(command, Command::Create { row, .. } | Command::CreateBranch { row, .. } if row.extras.replaces.is_none())
}

/// Holds a token to its `databases_max`.
fn require_room(table: &impl Table, now: Timestamp, TeamToken { team, serial, .. }: &TeamToken) -> Verdict {
    let key = serial.and_then(|serial| {
        read::keyring(table, now, team)?.1.keys.into_iter().find(|key| key.serial == serial)
    });
    let Some(Key { purpose: Purpose::Token(Terms { reach: Reach::Previews(previews), .. }), .. }) = key
    else {
        return Ok(());
    };
    let (prefix, Some(most)) = (&previews.prefix, previews.databases_max) else { return Ok(()) };
    let names = keys::name(Some(team), prefix);
    if collect_from(table, &names, &names, most as usize, |_, _| ()).len() < most as usize {
        return Ok(());
    }
    Err(Refusal::Quota(format!(
        "the token allows at most {most} databases whose names start with `{prefix}`"
    )))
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
        } else if adds_database(command) {
            tokens.iter().try_for_each(|token| require_room(self.table, self.now, token))
        } else {
            Ok(())
        }
    }
}
