//! A rebuild's one pass over every database's keys, which shows it where to look closer.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use tidewell_catalog_state::{MemoryTable, read};
use tidewell_core::{DatabaseId, Generation, PinId};
use tidewell_layer_format::{ROOT, uploaded_under, written_by};
use tidewell_wire::row::Row;
use tokio::time::sleep;

use super::RETRY_PAUSE;
use crate::member::Member;

/// What a listing shows of one database.
#[derive(Default)]
pub struct Objects {
    /// The highest that wrote any.
    pub generation: Generation,
    /// The row's head is among them.
    pub has_head: bool,
    /// Some are from before its creation, so it didn't begin empty.
    pub has_first_generation: bool,
    /// The pins of large transactions' uploads.
    pub uploads: BTreeSet<PinId>,
    /// Those whose manifest is among them.
    pub manifests: BTreeSet<PinId>,
}

/// Visits up to `limit` of the databases' keys, each once.
pub async fn each_key(member: &Member, limit: usize, mut visit: impl FnMut(&str)) {
    let (mut after, mut left) = (None, limit);
    'resumed: loop {
        let mut listing = std::pin::pin!(member.store.client().listing(ROOT, after.clone()).take(left));
        while let Some(listed) = listing.next().await {
            match listed {
                Ok(key) => visit(after.insert(key)),
                Err(error) => {
                    tracing::warn!(%error, "can't list the store");
                    sleep(RETRY_PAUSE).await;
                    continue 'resumed;
                }
            }
            left -= 1;
        }
        return;
    }
}

pub async fn list_objects(member: &Member, table: &MemoryTable) -> BTreeMap<DatabaseId, Objects> {
    let (mut found, mut row) = (BTreeMap::<_, Objects>::new(), None::<(DatabaseId, Option<Row>)>);
    each_key(member, usize::MAX, |key| {
        if let Some((id, pin)) = uploaded_under(key) {
            let objects = found.entry(id).or_default();
            objects.uploads.insert(pin);
            objects.manifests.extend(key.ends_with("/manifest").then_some(pin));
        } else if let Some((id, generation)) = written_by(key) {
            row.take_if(|(last, _)| *last != id);
            let (_, row) = row.get_or_insert_with(|| (id, read::row(table, id)));
            let objects = found.entry(id).or_default();
            objects.generation = objects.generation.max(generation);
            objects.has_first_generation |= generation == Generation(0);
            objects.has_head |= row.iter().flat_map(|row| &row.head).any(|head| head.object.key == key);
        }
    })
    .await;
    found
}
