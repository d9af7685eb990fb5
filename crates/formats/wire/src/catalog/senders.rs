//! Which roles may send each command.

use tidewell_core::Generation;

use super::command::{Command, Commands};
use crate::callers::{Callers, callers};

impl Command {
    /// The roles whose job needs this command.
    pub(super) fn senders(&self) -> Callers {
        match self {
            Self::Create { .. }
            | Self::Configure { .. }
            | Self::RevokeTokens { .. }
            | Self::Intend { .. }
            | Self::Retire { .. }
            | Self::CreateTeam { .. }
            | Self::ConfigureTeam { .. }
            | Self::RevokeTeamTokens { .. }
            | Self::Reinstate { .. }
            | Self::Erase { .. }
            | Self::Discount { .. }
            | Self::Undelete { .. }
            | Self::CreateBranch { .. }
            | Self::Trash { .. }
            | Self::RecordCall { .. }
            | Self::AcceptLoss { .. }
            | Self::AcceptRebuild(..)
            | Self::Rename { .. }
            | Self::DeleteTeam { .. }
            | Self::BeginBranch { .. }
            | Self::ChangeKeyring { .. }
            | Self::RaiseFramesFrom { .. }
            | Self::ChangeMigration { .. }
            | Self::SetExpiry { .. }
            | Self::ChangeStops { .. }
            | Self::ForgetNamesakes { .. }
            | Self::SetTerms { .. }
            | Self::Allot { .. }
            | Self::CountSent { .. }
            | Self::CountUsed { .. } => callers!([Gateway]),
            Self::RaiseTerm { .. }
            | Self::Switch(..)
            | Self::AnchoredSwitch(..)
            | Self::HandOver { .. }
            | Self::AddReplica { .. }
            | Self::RemoveReplica { .. }
            | Self::Reserve { .. }
            | Self::Overdraw { .. }
            | Self::Crashed { .. }
            | Self::NoteKeysOff { .. }
            | Self::OweMarks { .. } => callers!([Compute]),
            Self::SwapHead { .. }
            | Self::BorrowOnly { .. }
            | Self::Trimmed { .. }
            | Self::MoveHome { .. }
            | Self::NoteCopier { .. }
            | Self::NoteLostObject { .. }
            | Self::NoteAbsentees { .. }
            | Self::RecallAbsentee { .. } => callers!([Page]),
            Self::Pin(..) | Self::Meter { .. } | Self::Settle { .. } => callers!([Gateway, Compute]),
            Self::NoteSuspect { .. } => callers!([Gateway, Page]),
            Self::Lose { .. } => callers!([Compute, Page]),
            Self::Unpin { .. } | Self::Purge { generation: Generation(0), .. } => {
                callers!([Gateway, Compute, Page])
            }
            Self::Purge { .. } => callers!([Page]),
            // A node drains itself before it stops.
            Self::Drain { .. } => Callers::ANY,
            Self::Guarded { command, .. } => command.senders().and(callers!([Gateway])),
            // Only stored logs and backups hold these.
            Self::Delete { .. }
            | Self::SwapHeadUnchecked { .. }
            | Self::ReserveExactly { .. }
            | Self::IntendBranch { .. }
            | Self::GiveBack { .. }
            | Self::TrashAndEvict { .. }
            | Self::UndeleteAsNew { .. }
            | Self::Audit(..)
            | Self::HandOnLosses { .. } => Callers::NONE,
        }
    }
}

impl Commands {
    pub(super) fn senders(&self) -> Callers {
        self.0.iter().map(Command::senders).fold(Callers::ANY, Callers::and)
    }
}
