//! Notes and recalls [absentees](crate::absentees).

use tidewell_core::{DatabaseId, Generation, NodeName};

use crate::absentees::RECALLED_AT_ONCE;
use crate::machine::Machine;
use crate::table::collect_from;
use crate::verdict::Verdict;
use crate::{TableMut, keys, read};

impl<T: TableMut> Machine<'_, T> {
    pub(crate) fn note_absentees(&mut self, database: DatabaseId, nodes: &[NodeName]) -> Verdict {
        nodes.iter().for_each(|node| self.table.put(&keys::with_id(&keys::missed_by(node), database), &[]));
        Ok(())
    }

    pub(crate) fn recall_absentee(&mut self, node: &NodeName, again_ms: u64) -> Verdict {
        let prefix = keys::missed_by(node);
        for id in collect_from(self.table, &prefix, &prefix, RECALLED_AT_ONCE, |key, _| keys::last_id(key)) {
            match read::row(self.table, id) {
                // The listing that is under way may be the last.
                Some(row) if row.deleted && row.page_server.is_some() => continue,
                Some(_) => {}
                None => self.purge(id, Generation(0), again_ms)?,
            }
            self.table.delete(&keys::with_id(&prefix, id));
        }
        Ok(())
    }
}
