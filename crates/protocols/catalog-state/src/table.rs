//! The ordered table that holds the state.
//!
//! Nothing here returns an error. A member whose disk fails or gives bad bytes must stop, since its state could
//! otherwise differ from its peers'.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use tidewell_core::Format;

pub trait Table {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits keys and values in order, from `from` on, until `visit` breaks.
    fn scan(&self, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>);
}

pub trait TableMut: Table {
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
}

pub type MemoryTable = BTreeMap<Vec<u8>, Vec<u8>>;

impl Table for MemoryTable {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        BTreeMap::get(self, key).cloned()
    }

    fn scan(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        let mut range = self.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let _ = range.try_for_each(|(key, value)| visit(key, value));
    }
}

impl TableMut for MemoryTable {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.remove(key);
    }
}

pub(crate) fn decode<T: Format>(bytes: &[u8]) -> T {
    T::decode(bytes).unwrap_or_else(|error| panic!("this catalog member's disk is damaged: {error}"))
}

pub(crate) fn load<T: Format>(table: &impl Table, key: &[u8]) -> Option<T> {
    table.get(key).map(|bytes| decode(&bytes))
}

/// Maps up to `limit` of the keys that start with `prefix`, from `from` on.
pub(crate) fn collect_from<T>(
    table: &impl Table,
    prefix: &[u8],
    from: &[u8],
    limit: usize,
    mut map: impl FnMut(&[u8], &[u8]) -> T,
) -> Vec<T> {
    let mut found = Vec::new();
    table.scan(from.max(prefix), |key, value| {
        if !key.starts_with(prefix) || found.len() >= limit {
            return ControlFlow::Break(());
        }
        found.push(map(key, value));
        ControlFlow::Continue(())
    });
    found
}

/// Maps every key that starts with `prefix`.
pub(crate) fn collect<T>(table: &impl Table, prefix: &[u8], map: impl FnMut(&[u8], &[u8]) -> T) -> Vec<T> {
    collect_from(table, prefix, prefix, usize::MAX, map)
}

/// Up to `limit` keys from `from`, and below `until`.
pub(crate) fn keys_between(table: &impl Table, from: &[u8], until: &[u8], limit: usize) -> Vec<Vec<u8>> {
    let mut found = Vec::new();
    table.scan(from, |key, _| {
        if key >= until || found.len() >= limit {
            return ControlFlow::Break(());
        }
        found.push(key.to_vec());
        ControlFlow::Continue(())
    });
    found
}

pub(crate) fn has_any(table: &impl Table, prefix: &[u8]) -> bool {
    !collect_from(table, prefix, prefix, 1, |_, _| ()).is_empty()
}
