//! What the state knows of its own backup, and how a table restored from one is brought up to date.

mod chain;
mod decisions;
pub mod hold;
mod late;
mod musts;
mod restore;
mod trash;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format};
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Role;

pub use self::chain::{Absence, Canvass, Chain, Holdings, Ruling, Tip};
pub use self::decisions::{asked_decision, decisions};
pub use self::late::{is_about_a_team, is_replayed, replay};
pub use self::musts::Musts;
pub use self::restore::{
    Doubt, Occasion, Recovered, adopt, doubt, drop_intentions, free_name, pin_ancestor, pin_settled,
    recovered_name, rename, revive, revoke, revoke_all, unfound,
};
pub use self::trash::{bring_back, renew_window};
pub use crate::migrations::stop_migrations;
pub use crate::spent::unspend_the_present;
use crate::table::{collect, decode};
use crate::{Entry, Op, Table, keys};

/// A backup is a *base*, which is the whole table at one index of Raft's log, and the log's entries since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// How many times the catalog has been rebuilt. Raft's indexes start again each time.
    pub era: u64,
    /// The last index that the store holds. Absent until the era's first base.
    pub through: Option<u64>,
    pub base_bytes: u64,
    pub log_bytes: u64,
    pub log_objects: u64,
}

impl Format for Backup {
    const NAME: &'static str = "backup record";
    const MAGIC: [u8; 4] = *b"TWbk";
    const VERSION: u16 = 1;
}

/// Whether an op is worth a backup by itself. The others are saved along with the next that is.
pub fn is_news(op: &Op) -> bool {
    match op {
        // A rebuild must know which log disks to read, and which have left.
        Op::Node { info, .. } => info.role == Role::Log,
        Op::BackedUp(_) | Op::Saved(..) | Op::Stamp { .. } | Op::Command(Command::Meter { .. }) => false,
        Op::UsageMoved(_) | Op::Admit(..) | Op::Command(Command::CountSent { .. }) => false,
        // Making a token, or an export, changes no row.
        Op::Command(Command::RecordCall { entry, .. }) => matches!(entry.status, Some(200..300)),
        _ => true,
    }
}

pub fn ids(table: &impl Table) -> Vec<DatabaseId> {
    ids_by_bytes(table, |_| true)
}

/// Those of [`ids`] whose entries pass a test, in one pass over the table.
fn ids_where(table: &impl Table, test: impl Fn(&Entry) -> bool) -> Vec<DatabaseId> {
    ids_by_bytes(table, |entry| test(&decode(entry)))
}

fn ids_by_bytes(table: &impl Table, test: impl Fn(&[u8]) -> bool) -> Vec<DatabaseId> {
    let is_row = |key: &[u8]| key.len() == keys::ROWS.len() + size_of::<DatabaseId>();
    let mut ids = Vec::new();
    collect(table, keys::ROWS, |key, entry| {
        ids.extend((is_row(key) && test(entry)).then(|| keys::last_id(key)))
    });
    ids
}
