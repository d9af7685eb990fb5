//! Pins that branches share.

use sha2::{Digest, Sha256};
use tidewell_core::format::append_postcard;
use tidewell_core::{DatabaseId, Lent, NodeName, PinId, Position};
use tidewell_wire::row::{Pin, PinPurpose};

use crate::machine::Machine;
use crate::siblings::{any, held, shared_pin};
use crate::verdict::Verdict;
use crate::{TableMut, keys, loans};

impl<T: TableMut> Machine<'_, T> {
    pub fn begin_branch(
        &mut self,
        branch: DatabaseId,
        lasts_ms: u64,
        (parent, position): (DatabaseId, Position),
        page_server: Option<NodeName>,
    ) -> Verdict {
        let lineage = self.lineage(parent, position)?;
        self.intend(branch, lasts_ms, page_server.clone())?;
        lineage.into_iter().for_each(|(ancestor, position)| self.share_pin(branch, ancestor, position, None));
        self.edit(parent, |_, entry| {
            entry.note_visit(page_server.filter(|server| entry.last_page_server.as_ref() != Some(server)));
            Ok(())
        })
    }

    /// Has a branch share the pin that holds this position and these objects, in place of any other that it shares.
    pub fn share_pin(
        &mut self,
        branch: DatabaseId,
        ancestor: DatabaseId,
        position: Position,
        lent: Option<Lent>,
    ) {
        let hash = Sha256::digest(append_postcard(&(position, &lent), Vec::new()));
        let id = PinId(u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")));
        let before = shared_pin(self.table, branch, ancestor);
        if before == Some(id) {
            return;
        }
        let keeps_position = before.is_some() && held(self.table, branch, ancestor) == Some(position);
        self.table.put(&keys::ancestor(branch, ancestor), &id.0.to_be_bytes());
        self.table.put(&keys::with_id(&keys::siblings(ancestor, id), branch), &[]);
        if self.table.get(&keys::pin(ancestor, id)).is_none() {
            lent.into_iter().for_each(|lent| loans::put(self.table, ancestor, id, lent));
            let pinned = self.edit(ancestor, |machine, entry| {
                machine.put_pin(
                    entry,
                    Pin { id, database: ancestor, purpose: PinPurpose::Siblings { position } },
                );
                Ok(())
            });
            pinned.expect("a pinned row exists");
        }
        if let Some(before) = before {
            self.leave_pin(branch, (ancestor, before), keeps_position);
        }
    }

    /// Takes a branch off a pin, which goes if no other shares it. That frees no history if the branch `keeps_position`.
    pub fn leave_pin(
        &mut self,
        branch: DatabaseId,
        (ancestor, pin): (DatabaseId, PinId),
        keeps_position: bool,
    ) {
        self.table.delete(&keys::with_id(&keys::siblings(ancestor, pin), branch));
        if any(self.table, (ancestor, pin), |_| true) {
            return;
        }
        let unpinned = self.edit(ancestor, |machine, entry| {
            let is_still_held_back = keeps_position && std::mem::take(&mut entry.held_back);
            machine.unpin(entry, pin);
            entry.held_back |= is_still_held_back;
            Ok(())
        });
        unpinned.ok();
    }
}
