//! What branches borrow of their ancestors.

use tidewell_core::{DatabaseId, Generation, Loans, PinId};

use crate::entry::Grave;
use crate::loans::{borrowed, put};
use crate::machine::Machine;
use crate::table::collect_from;
use crate::verdict::{Verdict, require};
use crate::{Entry, TableMut, keys, siblings};

impl<T: TableMut> Machine<'_, T> {
    /// A late copy lists more, and so changes nothing.
    pub fn borrow_only(&mut self, branch: DatabaseId, mut loans: Loans) -> Verdict {
        for (owner, known) in borrowed(self.table, branch) {
            let mut lent = loans.remove(&owner).unwrap_or_default();
            lent.retain(|object, _| known.as_ref().is_none_or(|known| known.contains_key(object)));
            if lent.is_empty() {
                self.unpin_ancestor(branch, owner);
            } else if siblings::shares(self.table, branch, owner) {
                let position =
                    siblings::held(self.table, branch, owner).expect("a shared pin holds a position");
                self.share_pin(branch, owner, position, Some(lent));
            } else if known.as_ref() != Some(&lent) {
                put(self.table, owner, PinId(branch.0), lent);
                self.edit(owner, |machine, entry| {
                    machine.have_trimmed(entry);
                    Ok(())
                })?;
            }
        }
        self.row = None;
        Ok(())
    }

    /// Due when a row is buried, and when less of it may be needed. A table from a release without loans has none, so
    /// the commands in its log have the same effects when they are applied again.
    pub fn have_trimmed(&mut self, entry: &mut Entry) {
        let loans = keys::loans_by(entry.row.id);
        if entry.row.deleted && !collect_from(self.table, &loans, &loans, 1, |_, _| ()).is_empty() {
            let changes = if let Some(Grave::Untrimmed(changes)) = entry.grave { changes } else { 0 };
            entry.grave = Some(Grave::Untrimmed(changes + 1));
        }
    }

    pub fn trimmed(
        &mut self,
        id: DatabaseId,
        generation: Generation,
        changes: u64,
        bytes: Option<u64>,
    ) -> Verdict {
        self.edit(id, |machine, entry| {
            require(entry.row.generation == generation && matches!(entry.grave, Some(Grave::Untrimmed(_))))?;
            entry.grave.take_if(|grave| *grave == Grave::Untrimmed(changes));
            if let Some((head, bytes)) = entry.row.head.as_mut().zip(bytes) {
                head.stored_bytes = head.stored_bytes.min(bytes);
                // Nothing reads it any more, and its branches pin for themselves whatever they use.
                machine.unpin_ancestors(id);
            }
            Ok(())
        })
    }
}
