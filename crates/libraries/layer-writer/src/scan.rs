//! Copies a whole database to a spool.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, PageSize};
use tidewell_layer_format::{Block, Entry, Error, Extent, Point, Records, Result, flatten};
use tidewell_layer_reader::{View, blocking, fetch_many};

use crate::Spool;

/// A scan's batches hold this much once expanded.
const SCAN_BATCH_BYTES: usize = 16 << 20;
const SCAN_BATCHES_IN_FLIGHT: usize = 12;

/// Copies every page to a spool, from which they can be read in order. It goes past the cache.
pub async fn to_spool(view: &View, folder: impl AsRef<Path>) -> Result<Arc<Spool>> {
    view.reader.load_parts().await?;
    let spool = Arc::new(Spool::new(folder, view.page_size(), None)?);
    let (size, point, records) = (view.page_size(), view.point, view.records());
    let stored_pages = view.reader.snapshot.outline.page_count;
    let mut batches = vec![Batch::default()];
    let mut bytes = 0;
    for stack in view.reader.snapshot.groups().into_values() {
        if bytes >= SCAN_BATCH_BYTES {
            batches.push(Batch::default());
            bytes = 0;
        }
        bytes += stack.last().map_or(0, |top| usize::from(top.members)) * size.bytes();
        let batch = batches.last_mut().expect("there is a batch");
        batch.stacks.push(stack.iter().map(|layer| layer.extent).collect());
    }
    let added: Vec<_> = (stored_pages..point.page_count).map(|before| PageNo(before + 1)).collect();
    let added = added.chunks(SCAN_BATCH_BYTES / size.bytes());
    batches.extend(added.map(|added| Batch { stacks: Vec::new(), added: added.to_vec() }));

    let (store, database) = (view.reader.store.background(), view.reader.database);
    let target = spool.clone();
    let copy = move |batch: Batch| {
        let (store, records, spool) = (store.clone(), records.clone(), target.clone());
        async move {
            let extents = batch.stacks.concat();
            let blocks = fetch_many(&store, extents, |extent| extent.key(database), Block::decode).await?;
            let images = move || batch.images(&blocks.into_iter().collect(), &records, point, size);
            blocking(move || spool.write_entries(images()?.into_iter())).await
        }
    };
    stream::iter(batches).map(copy).buffer_unordered(SCAN_BATCHES_IN_FLIGHT).try_collect::<()>().await?;
    Ok(spool)
}

/// Part of a scan: some groups, or some pages that only the records hold.
#[derive(Default)]
struct Batch {
    stacks: Vec<Vec<Extent>>,
    added: Vec<PageNo>,
}

impl Batch {
    fn images(
        &self,
        blocks: &BTreeMap<Extent, Block>,
        records: &Records,
        point: Point,
        size: PageSize,
    ) -> Result<BTreeMap<PageNo, Entry>> {
        let mut entries = Vec::new();
        for stack in &self.stacks {
            let group = flatten(stack.iter().flat_map(|extent| blocks[extent].entries()), true, size)?;
            entries.extend(group.into_iter().filter(|(page, _)| page.0 <= point.page_count));
        }
        let stored: Vec<_> = entries.iter().map(|&(page, _)| page).collect();
        for page in stored {
            entries.extend(records.entry(page, point.position, size)?.map(|entry| (page, entry)));
        }
        for &page in &self.added {
            let entry = records.entry(page, point.position, size)?;
            entries.push((page, entry.ok_or_else(|| Error::never_written(page))?));
        }
        flatten(entries.into_iter(), true, size)
    }
}
