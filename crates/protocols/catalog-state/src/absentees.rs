//! The erased databases that were listed while a node was silent. Each is listed again once that node is back, or is removed.

use tidewell_core::{DatabaseId, NodeName};

use crate::table::collect_from;
use crate::{Table, keys};

pub(crate) const RECALLED_AT_ONCE: usize = 256;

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
