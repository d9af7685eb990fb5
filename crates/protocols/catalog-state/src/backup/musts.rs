//! The changes that a backup must hold, since nothing else could tell a rebuild of them.

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Progress;
use tidewell_wire::keyring::KeyChange;
use tidewell_wire::notes::{Mark, Note};
use tidewell_wire::rebuild::{Acceptance, OldTokens};

use super::is_replayed;
use crate::table::load;
use crate::{Op, Table, keys, read};

/// Where the last such change is in the backup, and the last revocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Musts {
    pub changed: Progress,
    pub revoked: Progress,
}

impl Format for Musts {
    const NAME: &'static str = "last changes that the backup must hold";
    const MAGIC: [u8; 4] = *b"TWmu";
    const VERSION: u16 = 1;
}

impl Musts {
    /// A table that has no record of them may have such a change anywhere in its backup.
    pub fn of(table: &impl Table) -> Self {
        load(table, keys::MUSTS).unwrap_or_else(|| {
            let reach = read::backup(table).and_then(|it| Some(Progress { era: it.era, index: it.through? }));
            Self { changed: reach.unwrap_or_default(), ..Self::default() }
        })
    }

    /// Takes in an op that was applied `at` that point, whatever its verdict.
    pub fn see(&mut self, at: Progress, op: &Op) {
        match op {
            Op::Command(Command::Guarded { command, .. }) => self.see(at, &command.bare().clone().into()),
            Op::Command(
                Command::RevokeTokens { .. }
                | Command::RevokeTeamTokens { .. }
                | Command::ChangeKeyring {
                    change: KeyChange::Remove { .. } | KeyChange::Rotate { .. }, ..
                }
                | Command::DeleteTeam { .. }
                | Command::AcceptRebuild(Acceptance { tokens: Some(OldTokens::Revoke), .. }),
            ) => (self.changed, self.revoked) = (at, at),
            Op::Command(Command::CreateBranch { .. } | Command::AcceptRebuild(_)) | Op::Christen(_) => {
                self.changed = at
            }
            Op::Command(command) if is_replayed(command) => self.changed = at,
            Op::RaiseVersion(to) if to.required > to.in_use => self.changed = at,
            _ => {}
        }
    }

    pub fn notes(self) -> Vec<Note> {
        vec![Mark::Changed.at(self.changed), Mark::Revoked.at(self.revoked)]
    }
}
