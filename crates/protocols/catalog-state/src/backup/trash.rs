//! What a rebuild does about the trash. Its backup may lack an undeletion, so it lets nothing there run out at once.

use tidewell_core::{DatabaseId, Timestamp};

use super::restore::regained_name;
use crate::entry::Grave;
use crate::machine::Machine;
use crate::{TableMut, keys};

/// Has a database that is in the trash stay there for its whole window from `now`, and for `least_ms` at least.
pub fn renew_window(table: &mut impl TableMut, now: Timestamp, id: DatabaseId, least_ms: u64) {
    let renewed = Machine::new(table, now).edit(id, |_, entry| {
        if let Some(Grave::Trashed { until, .. }) = &mut entry.grave {
            until.0 = until.0.max(now.0.saturating_add(entry.row.settings.history_ms.max(least_ms)));
        }
        Ok(())
    });
    renewed.expect("the row exists");
}

/// Takes a database out of the trash, whatever its team's quota, under its own name if that is free.
pub fn bring_back(table: &mut impl TableMut, now: Timestamp, id: DatabaseId) {
    let back = Machine::new(table, now).edit(id, |machine, entry| {
        entry.row.name = regained_name(machine.table, &entry.row);
        machine.table.put(&keys::named(id), &now.0.to_be_bytes());
        // As an undeletion does.
        (entry.grave, entry.row.extras.expires_at) = (None, None);
        entry.row.version += 1;
        entry.configured = entry.row.version;
        Ok(())
    });
    back.expect("the row exists");
}
