//! The erased databases that were listed while a node was silent. Each is listed again once that node is back, or is removed.

use tidewell_core::{DatabaseId, Generation, NodeName};

use crate::op::{Machine, Verdict};
use crate::table::collect_from;
use crate::{Table, TableMut, keys, read};

const RECALLED_AT_ONCE: usize = 256;

/// The nodes that have any.
pub fn all(table: &impl Table) -> Vec<NodeName> {
    let name = |key: &[u8]| key[keys::ABSENTEES.len()..].split(|byte| *byte == 0).next().map(<[u8]>::to_vec);
    let first_from = |from: &[u8]| {
        let name = collect_from(table, keys::ABSENTEES, from, 1, |key, _| name(key)).pop()??;
        Some(NodeName::from(&*String::from_utf8_lossy(&name)))
    };
    let next = |node: &NodeName| {
        first_from(&keys::after(keys::with_id(&keys::missed_by(node), DatabaseId(u128::MAX))))
    };
    std::iter::successors(first_from(keys::ABSENTEES), next).collect()
}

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
