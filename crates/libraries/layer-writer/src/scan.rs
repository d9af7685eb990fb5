//! Copies a whole database to a spool.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, PageSize, ReadClass};
use tidewell_layer_format::{
    Block, Directory, Entry, Error, Extent, GroupKey, Point, Records, Result, flatten,
};
use tidewell_layer_reader::{View, blocking, fetch_many};

use crate::Spool;

/// A scan's batches hold this much once expanded.
const SCAN_BATCH_BYTES: usize = 16 << 20;
const SCAN_BATCHES_IN_FLIGHT: usize = 12;
const READS_IN_FLIGHT: usize = 16;

/// Copies every page to a spool, from which they can be read in order. It goes past the cache.
pub async fn to_spool(view: &View, folder: impl AsRef<Path>) -> Result<Arc<Spool>> {
    scan(view, folder.as_ref(), None).boxed().await
}

/// With a directory, it also checks that each page is in the group that this names.
pub(crate) async fn scan(
    view: &View,
    folder: &Path,
    directory: Option<Arc<Directory>>,
) -> Result<Arc<Spool>> {
    if let Some(records) = view.records() {
        return scan_with(view, records, folder, directory).await;
    }
    let (reader, pages) = view.differences().await?;
    let directory = directory.filter(|_| Arc::ptr_eq(&reader.snapshot, &view.reader.snapshot));
    let point = Point { page_count: reader.snapshot.outline.page_count.min(view.page_count()), ..view.point };
    let base = View { reader, spans: Vec::new(), point };
    let spool = scan_with(&base, Records::new(point).into(), folder, directory).await?;
    copy_pages(view, pages, &spool).await.map(|()| spool)
}

pub(crate) async fn copy_pages(view: &View, pages: BTreeSet<PageNo>, spool: &Arc<Spool>) -> Result<()> {
    let read = |page| async move { Ok::<_, Error>((page, view.image(page).await?.detached())) };
    for batch in Vec::from_iter(pages).chunks(SCAN_BATCH_BYTES / view.page_size().bytes()) {
        let images: Vec<_> =
            stream::iter(batch.to_vec()).map(read).buffered(READS_IN_FLIGHT).try_collect().await?;
        let spool = spool.clone();
        blocking(move || spool.write_entries(images.into_iter())).await?;
    }
    Ok(())
}

/// For a view that lays only these records over its snapshot.
async fn scan_with(
    view: &View,
    records: Arc<Records>,
    folder: &Path,
    directory: Option<Arc<Directory>>,
) -> Result<Arc<Spool>> {
    view.reader.load_parts().await?;
    let spool = Arc::new(Spool::new(folder, view.page_size(), None));
    let (size, point) = (view.page_size(), view.point);
    let stored_pages = view.reader.snapshot.outline.page_count;
    let mut batches = vec![Batch::default()];
    let mut bytes = 0;
    for (group, stack) in view.reader.snapshot.groups() {
        if bytes >= SCAN_BATCH_BYTES {
            batches.push(Batch::default());
            bytes = 0;
        }
        bytes += stack.last().map_or(0, |top| usize::from(top.members)) * size.bytes();
        let batch = batches.last_mut().expect("there is a batch");
        batch.stacks.push((group, stack.iter().map(|layer| layer.extent).collect()));
    }
    let added: Vec<_> = (stored_pages..point.page_count).map(|before| PageNo(before + 1)).collect();
    let added = added.chunks(SCAN_BATCH_BYTES / size.bytes());
    batches.extend(added.map(|added| Batch { stacks: Vec::new(), added: added.to_vec() }));

    let view = &view.clone().in_class(ReadClass::Background);
    let (store, database) = (view.reader.store.clone(), view.reader.database);
    let target = spool.clone();
    let copy = move |batch: Batch| {
        let (store, records, spool) = (store.clone(), records.clone(), target.clone());
        let directory = directory.clone();
        async move {
            let extents = batch.stacks.iter().flat_map(|(_, stack)| stack).copied().collect();
            let blocks = fetch_many(&store, extents, |extent| extent.key(database), Block::decode).await?;
            let is_home = move |page: PageNo, group| {
                let listed = |it: &Directory| {
                    if it.lists(page) { it.home(page) } else { GroupKey::bucket_of(page, size) }
                };
                page.0 > stored_pages || directory.as_deref().is_none_or(|it| listed(it) == group)
            };
            let images = move || batch.images(&blocks.into_iter().collect(), &records, point, size, is_home);
            let target = spool.clone();
            let write = move || {
                let (images, borrowers) = images()?;
                target.write_entries(images.into_iter()).map(|()| borrowers)
            };
            copy_pages(view, BTreeSet::from_iter(blocking(write).await?), &spool).await
        }
    };
    stream::iter(batches).map(copy).buffer_unordered(SCAN_BATCHES_IN_FLIGHT).try_collect::<()>().await?;
    Ok(spool)
}

/// Part of a scan: some groups, or some pages that only the records hold.
#[derive(Default)]
struct Batch {
    stacks: Vec<(GroupKey, Vec<Extent>)>,
    added: Vec<PageNo>,
}

impl Batch {
    /// Its pages' images, but for those that copy from pages of other batches, which are only listed.
    fn images(
        &self,
        blocks: &BTreeMap<Extent, Block>,
        records: &Records,
        point: Point,
        size: PageSize,
        is_home: impl Fn(PageNo, GroupKey) -> bool,
    ) -> Result<(BTreeMap<PageNo, Entry>, Vec<PageNo>)> {
        let mut stored = BTreeMap::new();
        for (group, stack) in &self.stacks {
            let layers: Vec<_> = stack.iter().map(|extent| blocks[extent].entries().collect()).collect();
            let pages = flatten(&layers, true, size)?;
            if let Some(page) = pages.keys().find(|&&page| !is_home(page, *group)) {
                return Err(Error::damaged(
                    format_args!("page {page}"),
                    "the directory lists it in another group",
                ));
            }
            stored.extend(pages);
        }
        let (mut changed, mut borrowers) = (BTreeMap::new(), Vec::new());
        for &page in stored.keys().filter(|page| page.0 <= point.page_count).chain(&self.added) {
            match records.entry(page, point.position, size)? {
                Some(entry) => {
                    let sources = entry.sources(page, size).map_err(Error::in_page(page))?;
                    match sources.iter().all(|source| stored.contains_key(source)) {
                        true => _ = changed.insert(page, entry),
                        false => borrowers.push(page),
                    }
                }
                None if stored.contains_key(&page) => {}
                None => return Err(Error::never_written(page)),
            }
        }
        borrowers.sort_unstable();
        let mut images = flatten(&[stored, changed], true, size)?;
        images.retain(|page, _| page.0 <= point.page_count && borrowers.binary_search(page).is_err());
        Ok((images, borrowers))
    }
}
