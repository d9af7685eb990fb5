//! Forgetting a name's earlier databases.

use tidewell_core::DatabaseId;

use crate::TableMut;
use crate::machine::Machine;
use crate::verdict::{Verdict, require};

impl<T: TableMut> Machine<'_, T> {
    pub(crate) fn forget_namesakes(&mut self, id: DatabaseId, version: u64) -> Verdict {
        self.edit(id, |_, entry| {
            require(version >= entry.configured)?;
            entry.row.extras.has_namesakes = false;
            Ok(())
        })
    }
}
