//! A database at one position: a snapshot, with whatever has been committed since laid over it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, PageSize, Position, ReadClass};

use crate::block::{Block, flatten};
use crate::entry::{Entry, Kind};
use crate::head::Point;
use crate::large::Manifest;
use crate::object::{Extent, fetch_many};
use crate::reader::Reader;
use crate::records::Records;
use crate::{Error, Result, Spool, blocking};

/// A scan's batches hold this much once expanded.
const SCAN_BATCH_BYTES: usize = 16 << 20;
const SCAN_BATCHES_IN_FLIGHT: usize = 12;

/// A stretch of commits that no snapshot holds yet.
#[derive(Clone)]
pub(crate) enum Span {
    Records(Arc<Records>),
    Large(Point, Arc<Manifest>),
    Restore(Point, Arc<View>),
}

impl Span {
    pub fn end(&self) -> Point {
        match self {
            Self::Records(records) => records.end(),
            Self::Large(point, _) | Self::Restore(point, _) => *point,
        }
    }

    pub fn first(&self) -> Position {
        match self {
            Self::Records(records) => records.after.position.next(),
            Self::Large(point, _) | Self::Restore(point, _) => point.position,
        }
    }
}

#[derive(Clone)]
pub struct View {
    pub(crate) reader: Reader,
    /// Oldest first. A head's view has just one, of records.
    pub(crate) spans: Vec<Span>,
    pub(crate) point: Point,
}

impl View {
    pub fn point(&self) -> Point {
        self.point
    }

    /// The same view, whose reads are made in this class.
    #[must_use]
    pub fn in_class(mut self, class: ReadClass) -> Self {
        self.reader.store = self.reader.store.in_class(class);
        self
    }

    pub fn page_count(&self) -> u32 {
        self.point.page_count
    }

    pub fn page_size(&self) -> PageSize {
        self.reader.size()
    }

    pub async fn read(&self, page: PageNo) -> Result<Bytes> {
        if !(1..=self.page_count()).contains(&page.0) {
            return Err(Error::NoSuchPage { page, page_count: self.page_count() });
        }
        let image = self.image(page).await?.page(self.page_size()).map_err(Error::in_page(page))?;
        self.reader.remember(page, &image);
        Ok(image)
    }

    async fn image(&self, page: PageNo) -> Result<Entry> {
        let mut newest_first = Vec::new();
        for span in self.spans.iter().rev() {
            newest_first.extend(match span {
                Span::Records(records) => records.entry(page, self.point.position, self.page_size())?,
                Span::Large(_, manifest) => Box::pin(manifest.image(&self.reader.store, page)).await?,
                Span::Restore(_, target) => {
                    Some(Box::pin(Self::clone(target).in_class(self.reader.store.class()).image(page)).await?)
                }
            });
            if newest_first.last().is_some_and(|entry| entry.kind == Kind::Image) {
                break;
            }
        }
        if newest_first.last().is_none_or(|entry| entry.kind != Kind::Image) {
            newest_first.push(self.reader.image(page).await?);
        }
        Entry::fold(newest_first.iter().rev(), self.page_size()).map_err(Error::in_page(page))
    }

    pub(crate) fn records(&self) -> Arc<Records> {
        match &self.spans[..] {
            [Span::Records(records)] => records.clone(),
            _ => panic!("only a head's view is read whole"),
        }
    }

    /// Copies every page to a spool, from which they can be read in order. It goes past the cache.
    pub async fn to_spool(&self, folder: impl AsRef<Path>) -> Result<Arc<Spool>> {
        let spool = Arc::new(Spool::new(folder, self.page_size(), None)?);
        let (size, point, records) = (self.page_size(), self.point, self.records());
        let stored_pages = self.reader.snapshot.outline.page_count;
        let mut batches = vec![Batch::default()];
        let mut bytes = 0;
        for stack in self.reader.snapshot.groups().into_values() {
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

        let (store, database) = (self.reader.store.background(), self.reader.database);
        let target = spool.clone();
        let copy = move |batch: Batch| {
            let (store, records, spool) = (store.clone(), records.clone(), target.clone());
            async move {
                let extents = batch.stacks.concat();
                let blocks =
                    fetch_many(&store, extents, |extent| extent.key(database), Block::decode).await?;
                let images = move || batch.images(&blocks.into_iter().collect(), &records, point, size);
                blocking(move || spool.write_entries(images()?.into_iter())).await
            }
        };
        stream::iter(batches).map(copy).buffer_unordered(SCAN_BATCHES_IN_FLIGHT).try_collect::<()>().await?;
        Ok(spool)
    }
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
