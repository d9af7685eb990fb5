//! Numbers the changes to databases' contents and names, so that a team can ask which have changed since it last did.
//!
//! A row is written anyway when it gets its number, and no index leads to it, so a wake pays nothing for this.

use tidewell_core::Timestamp;

use crate::{Entry, Table, TableMut, keys};

/// Numbers keep up with the clock, so that a catalog which has forgotten its last changes doesn't give theirs out again.
const NUMBERS_A_MS: u64 = 256;

/// Every later change gets a higher number.
pub fn last_change(table: &impl Table) -> u64 {
    table.get(keys::LAST_CHANGE).map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

pub(crate) fn number(table: &mut impl TableMut, now: Timestamp, before: Option<&Entry>, after: &mut Entry) {
    let is_same = |before: &Entry| {
        let (old, new) = (&before.row, &after.row);
        (before.name(), old.position, old.history()) == (after.name(), new.position, new.history())
    };
    if after.name().is_some() && !before.is_some_and(is_same) {
        after.row.extras.change = (last_change(table) + 1).max(now.0.saturating_mul(NUMBERS_A_MS));
        table.put(keys::LAST_CHANGE, &after.row.extras.change.to_be_bytes());
    }
}
