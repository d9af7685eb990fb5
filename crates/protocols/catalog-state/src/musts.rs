//! The changes that a backup must hold, since nothing else could tell a rebuild of them.

use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Progress;
use tidewell_wire::keyring::KeyChange;
use tidewell_wire::migrations::{MigrationChange, State};
use tidewell_wire::notes::{Mark, Note};
use tidewell_wire::rebuild::{Acceptance, OldTokens};

use crate::records::{self, Musts};
use crate::table::load;
use crate::{Op, Table, keys};

impl Musts {
    /// A table that has no record of them may have such a change anywhere in its backup.
    pub fn of(table: &impl Table) -> Self {
        load(table, keys::MUSTS).unwrap_or_else(|| {
            let reach =
                records::backup(table).and_then(|it| Some(Progress { era: it.era, index: it.through? }));
            Self { changed: reach.unwrap_or_default(), ..Self::default() }
        })
    }

    /// Takes in an op that was applied `at` that point, whatever its verdict.
    pub fn see(&mut self, at: Progress, op: &Op) {
        match weigh(op) {
            Weight::Revocation => (self.changed, self.revoked) = (at, at),
            Weight::Must => self.changed = at,
            Weight::Dispensable => {}
        }
    }

    pub fn notes(self) -> Vec<Note> {
        vec![Mark::Changed.at(self.changed), Mark::Revoked.at(self.revoked)]
    }
}

/// What it costs if a backup lacks an op. No match here has a catch-all, so a new op doesn't compile until it is weighed.
enum Weight {
    /// A token would work again.
    Revocation,
    /// Somebody's decision would be undone.
    Must,
    /// A rebuild works it out from the nodes and the store, or the cluster does it again, or no promise rests on it.
    Dispensable,
}

fn weigh(op: &Op) -> Weight {
    match op {
        Op::Command(command) => weigh_command(command),
        Op::Christen(_) => Weight::Must,
        Op::RaiseVersion(to) if to.required > to.in_use => Weight::Must,
        Op::RaiseVersion(_)
        | Op::Assign { .. }
        | Op::Bury { .. }
        | Op::Copied { .. }
        | Op::ExpirePins { .. }
        | Op::Evicted { .. }
        | Op::Node { .. }
        | Op::Left(_)
        | Op::Admit(..)
        | Op::TrashFrom(_)
        | Op::BackedUp(_)
        | Op::Load(_)
        | Op::Identify(_)
        | Op::Clear { .. }
        | Op::CountSizes
        | Op::FirstSecrets(_)
        | Op::Saved(..)
        | Op::Stamp { .. }
        | Op::Fenced(_)
        | Op::FencedInPart(..)
        | Op::Settle(..)
        | Op::EndWake(..)
        | Op::BlindEnds(_)
        | Op::Evicting(_)
        | Op::House(..)
        | Op::RenewAllowances(_)
        | Op::UsageMoved(_)
        | Op::ForgetUsage(_)
        | Op::Archive(..)
        | Op::Zones(_)
        | Op::GiveUpTwo { .. }
        | Op::GiveUp { .. } => Weight::Dispensable,
    }
}

fn weigh_command(command: &Command) -> Weight {
    match command {
        Command::Guarded { command, .. } => weigh_command(command),
        Command::RevokeTokens { .. }
        | Command::RevokeTeamTokens { .. }
        | Command::ChangeKeyring { change: KeyChange::Remove { .. } | KeyChange::Rotate { .. }, .. }
        | Command::DeleteTeam { .. }
        | Command::AcceptRebuild(Acceptance { tokens: Some(OldTokens::Revoke), .. }) => Weight::Revocation,
        Command::ChangeMigration { change, .. } => match **change {
            MigrationChange::Advance { state: State::Running, .. } => Weight::Dispensable,
            MigrationChange::Start { .. }
            | MigrationChange::StartWithin { .. }
            | MigrationChange::Advance { .. } => Weight::Must,
        },
        Command::Create { .. }
        | Command::CreateBranch { .. }
        | Command::Configure { .. }
        | Command::Trash { .. }
        | Command::TrashAndEvict { .. }
        | Command::Undelete { .. }
        | Command::UndeleteAsNew { .. }
        | Command::Delete { .. }
        | Command::Erase { .. }
        | Command::Rename { .. }
        | Command::SetExpiry { .. }
        | Command::CreateTeam { .. }
        | Command::ConfigureTeam { .. }
        | Command::SetTerms { .. }
        | Command::ChangeKeyring { change: KeyChange::Add(_) | KeyChange::AddUnder { .. }, .. }
        | Command::AcceptRebuild(_)
        | Command::AcceptLoss { .. }
        | Command::OweMarks { .. }
        | Command::NoteKeysOff { .. } => Weight::Must,
        // Without these a database or a node is treated as before, until the fault shows again.
        Command::Crashed { .. }
        | Command::Reinstate { .. }
        | Command::Lose { .. }
        | Command::NoteLostObject { .. }
        | Command::ForgetNamesakes { .. }
        | Command::NoteSuspect { .. }
        | Command::NoteAbsentees { .. }
        | Command::RecallAbsentee { .. }
        | Command::Drain { .. }
        | Command::Retire { .. } => Weight::Dispensable,
        // A rebuild begins a new history, in which local copies start afresh.
        Command::RaiseFramesFrom { .. } | Command::ChangeStops { .. } => Weight::Dispensable,
        Command::Audit(_)
        | Command::RecordCall { .. }
        | Command::Intend { .. }
        | Command::BeginBranch { .. }
        | Command::IntendBranch { .. }
        | Command::Purge { .. }
        | Command::RaiseTerm { .. }
        | Command::Switch(_)
        | Command::AnchoredSwitch(..)
        | Command::HandOver { .. }
        | Command::SwapHead { .. }
        | Command::SwapHeadUnchecked { .. }
        | Command::AddReplica { .. }
        | Command::RemoveReplica { .. }
        | Command::Meter { .. }
        | Command::CountSent { .. }
        | Command::CountUsed { .. }
        | Command::Allot { .. }
        | Command::Reserve { .. }
        | Command::ReserveExactly { .. }
        | Command::Overdraw { .. }
        | Command::GiveBack { .. }
        | Command::Settle { .. }
        | Command::Discount { .. }
        | Command::HandOnLosses { .. }
        | Command::MoveHome { .. }
        | Command::NoteCopier { .. }
        | Command::Pin(_)
        | Command::Unpin { .. }
        | Command::BorrowOnly { .. }
        | Command::Trimmed { .. } => Weight::Dispensable,
    }
}
