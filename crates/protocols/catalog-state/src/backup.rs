//! What the state knows of its own backup, and how a table restored from one is brought up to date.

mod chain;
mod decisions;
pub mod hold;
mod late;
mod restore;
mod trash;

use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Role;

pub use self::chain::{Absence, Canvass, Chain, Holdings, Ruling, Tip};
pub use self::decisions::{asked_decision, decisions};
pub use self::late::{is_about_a_team, is_replayed, replay};
pub use self::restore::{
    Doubt, Occasion, Recovered, adopt, doubt, drop_intentions, free_name, pin_ancestor, pin_settled,
    recovered_name, rename, revive, revoke, revoke_all, unfound,
};
pub use self::trash::{bring_back, renew_window};
use crate::Op;
pub use crate::migrations::stop_migrations;

pub use crate::records::{Backup, Musts, ids};
pub use crate::spent::unspend_the_present;

/// Whether an op is worth a backup by itself. The others are saved along with the next that is.
pub fn is_news(op: &Op) -> bool {
    match op {
        // A rebuild must know which log disks to read, and which have left.
        Op::Node { info, .. } => info.role == Role::Log,
        Op::BackedUp(_) | Op::Saved(..) | Op::Stamp { .. } | Op::UsageMoved(_) | Op::Admit(..) => false,
        Op::BlindEnds(ends) => !ends.is_empty(),
        // Making a token, or an export, changes no row.
        Op::Command(Command::RecordCall { entry, .. }) => matches!(entry.status, Some(200..300)),
        _ => !is_minor_news(op),
    }
}

/// Whether an op is worth a backup only now and then: a report of usage, or the record of a call that hasn't succeeded.
pub fn is_minor_news(op: &Op) -> bool {
    matches!(
        op,
        Op::Command(
            Command::Meter { .. }
                | Command::CountSent { .. }
                | Command::CountUsed { .. }
                | Command::RecordCall { .. }
        )
    )
}
