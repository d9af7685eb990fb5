//! Where in the table an op will look, so that a member can unpack those parts on another thread.

use tidewell_wire::catalog::Command;

use crate::{Op, keys};

/// Only of the common ops, and only the parts that grow with idle databases. A wrong guess costs only time.
pub fn likely_keys(op: &Op) -> Vec<Vec<u8>> {
    let command = match op {
        Op::Command(command) => command,
        Op::Assign { database, .. } | Op::House(database, _) => return vec![keys::row(*database)],
        _ => return Vec::new(),
    };
    match command.bare() {
        Command::Create { row, .. } | Command::CreateBranch { row, .. } => vec![
            keys::row(row.id),
            keys::ancestors_of(row.id),
            keys::name(None, &row.name),
            keys::name(row.team.as_deref(), &row.name),
        ],
        Command::BeginBranch { database, .. } | Command::Purge { database, .. } => {
            vec![keys::row(*database), keys::ancestors_of(*database), keys::spent(*database)]
        }
        Command::Switch(switch) | Command::AnchoredSwitch(switch, _) => vec![keys::row(switch.database)],
        Command::SwapHead { database, .. }
        | Command::Meter { database, .. }
        | Command::RaiseTerm { database, .. } => vec![keys::row(*database)],
        _ => Vec::new(),
    }
}
