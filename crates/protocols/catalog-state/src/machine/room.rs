//! Room that databases reserve.

use tidewell_core::DatabaseId;
use tidewell_wire::row::Pin;

use crate::machine::Machine;
use crate::pins::ancestors;
use crate::quota::{is_an_erased_branchs, is_erased};
use crate::verdict::Verdict;
use crate::{TableMut, read};

impl<T: TableMut> Machine<'_, T> {
    /// Stops counting the bytes of an erased database and of its erased ancestors, where nothing needs them any more.
    pub fn discount(&mut self, id: DatabaseId) -> Verdict {
        for id in ancestors(self.table, id).into_iter().chain([id]) {
            self.edit(id, |machine, entry| {
                let is_spent = |pin: &Pin| is_an_erased_branchs(machine.table, pin);
                if is_erased(entry) && read::pins(machine.table, id).iter().all(is_spent) {
                    entry.row.head.iter_mut().for_each(|head| head.stored_bytes = 0);
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
