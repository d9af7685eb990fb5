//! Writes a row, and keeps the keys that lead to it.

use std::collections::BTreeSet;

use tidewell_core::Format;

use crate::entry::{ENCODED_BYTES_USUAL, Entry, duties_beyond};
use crate::{TableMut, keys};

/// Replaces one version of an entry with another, and its index keys with it.
pub(crate) fn store(table: &mut impl TableMut, before: Option<&Entry>, after: Option<&Entry>) {
    let id = after.or(before).expect("there is an entry").row.id;
    duties_beyond(before, after)
        .into_iter()
        .for_each(|(node, duty)| table.delete(&keys::duty(node, id, duty)));
    duties_beyond(after, before)
        .into_iter()
        .for_each(|(node, duty)| table.put(&keys::duty(node, id, duty), &[]));
    let mut reindex = |keys_of: fn(&Entry) -> BTreeSet<Vec<u8>>, value: &[u8]| {
        let [old, new] = [before, after].map(|entry| entry.map(keys_of).unwrap_or_default());
        old.difference(&new).for_each(|key| table.delete(key));
        new.difference(&old).for_each(|key| table.put(key, value));
    };
    reindex(Entry::index_keys, &[]);
    if before.map(Entry::naming) != after.map(Entry::naming) {
        reindex(Entry::name_keys, &id.0.to_be_bytes());
    }
    match (before, after) {
        (Some(before), Some(after)) if before.row.floor() < after.row.floor() => {
            crate::stops::expire(table, &after.row)
        }
        (_, None) => crate::stops::erase(table, id),
        _ => {}
    }
    match after {
        Some(entry) => table.put(&keys::row(id), &entry.encode_in(ENCODED_BYTES_USUAL)),
        None => [keys::row, keys::crashes, keys::ends, keys::losses, keys::named]
            .iter()
            .for_each(|key| table.delete(&key(id))),
    }
}
