//! Transactions too large for the log: blocks of page images in page order, and a manifest that lists them.
//!
//! A page server reads them in place until it has made a checkpoint of them. After that nothing needs them.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewell_core::{
    DatabaseId, Format, FormatError, Generation, ObjectRef, PageNo, PageSize, PinId, TreeShape, checksum,
};
use tokio::task::JoinHandle;

use crate::block::Block;
use crate::entry::Entry;
use crate::object::{Extent, fetch_many, in_object, upload_prefix};
use crate::pack::Packer;
use crate::{Result, Spool, Store, blocking, joined};

const BLOCK_BYTES: usize = 1 << 20;
const BLOCKS_COMPRESSING: usize = 4;
const BLOCKS_A_FETCH: usize = 8;
const FETCHES_IN_FLIGHT: usize = 8;

type Compression = JoinHandle<Result<Vec<u8>>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    database: DatabaseId,
    pin: PinId,
    /// Each block's first and last page.
    blocks: Vec<(PageNo, PageNo, Extent)>,
}

impl Format for Manifest {
    const NAME: &'static str = "manifest";
    const MAGIC: [u8; 4] = *b"TWmf";
    const VERSION: u16 = 1;
}

/// Uploads a large transaction's pages in bounded memory. The pin must be recorded first.
pub struct LargeWriter {
    store: Store,
    size: PageSize,
    packer: Packer,
    manifest: Manifest,
    last: PageNo,
    pages: Vec<(PageNo, Bytes)>,
    compressing: VecDeque<(PageNo, PageNo, Compression)>,
}

impl LargeWriter {
    pub fn new(store: &Store, database: DatabaseId, pin: PinId, size: PageSize) -> Self {
        Self {
            store: store.clone(),
            size,
            packer: Packer::new(store, upload_prefix(database, pin), Generation(0), false),
            manifest: Manifest { database, pin, blocks: Vec::new() },
            last: PageNo(0),
            pages: Vec::new(),
            compressing: VecDeque::new(),
        }
    }

    /// Adds a page's new image. Pages must ascend.
    pub async fn push(&mut self, page: PageNo, image: Bytes) -> Result<()> {
        assert!(page > self.last && image.len() == self.size.bytes(), "whole pages, in ascending order");
        self.last = page;
        self.pages.push((page, image));
        if self.pages.len() * self.size.bytes() >= BLOCK_BYTES {
            self.end_block(BLOCKS_COMPRESSING).await?;
        }
        Ok(())
    }

    async fn end_block(&mut self, leave_compressing: usize) -> Result<()> {
        let pages = std::mem::take(&mut self.pages);
        if let Some(&(first, _)) = pages.first() {
            let block = tokio::task::spawn_blocking(|| {
                let entries = pages.into_iter().map(|(page, image)| (page, Entry::image(image).pack()));
                Ok(Block::encode(&entries.collect::<BTreeMap<_, _>>()))
            });
            self.compressing.push_back((first, self.last, block));
        }
        while self.compressing.len() > leave_compressing {
            let (first, last, block) = self.compressing.pop_front().expect("the queue isn't empty");
            self.manifest.blocks.push((first, last, self.packer.append(joined(block.await)?).await?.0));
        }
        Ok(())
    }

    /// Makes everything durable, and gives the manifest for `Body::Stored`.
    pub async fn finish(mut self) -> Result<ObjectRef> {
        self.end_block(0).await?;
        let bytes = Bytes::from(self.manifest.encode());
        let key = format!("{}manifest", upload_prefix(self.manifest.database, self.manifest.pin));
        let reference = ObjectRef { key, length: bytes.len() as u64, checksum: checksum(&bytes) };
        tokio::try_join!(self.packer.finish(), self.store.put(&reference.key, bytes))?;
        Ok(reference)
    }
}

impl Manifest {
    pub async fn load(store: &Store, database: DatabaseId, reference: &ObjectRef) -> Result<Self> {
        let bytes = store.get_range(&reference.key, 0..reference.length).await?;
        let ours = |manifest: &Self| checksum(&bytes) == reference.checksum && manifest.database == database;
        let other = FormatError::Magic("manifest of this transaction");
        Self::decode(&bytes)
            .and_then(|found| Some(found).filter(ours).ok_or(other))
            .map_err(in_object(&reference.key))
    }

    fn key(&self, extent: &Extent) -> String {
        format!("{}{}", upload_prefix(self.database, self.pin), extent.object)
    }

    /// The page's new image, if the transaction changed it.
    pub async fn image(&self, store: &Store, page: PageNo) -> Result<Option<Entry>> {
        match self.blocks.get(self.blocks.partition_point(|&(_, last, _)| last < page)) {
            Some(&(first, _, extent)) if first <= page => {
                let begin = |transfer| {
                    extent.transfer(transfer, self.database, self.key(&extent), false, Block::decode)
                };
                Ok(store.load(extent.cache_key(self.database), begin).await?.get(page))
            }
            _ => Ok(None),
        }
    }

    pub async fn to_spool(
        &self,
        store: &Store,
        folder: &Path,
        size: PageSize,
        shape: Option<TreeShape>,
    ) -> Result<Arc<Spool>> {
        let spool = Arc::new(Spool::new(folder, size, shape)?);
        let batches: Vec<Vec<_>> = self
            .blocks
            .chunks(BLOCKS_A_FETCH)
            .map(|blocks| blocks.iter().map(|block| block.2).collect())
            .collect();
        let copy = |extents| {
            let spool = spool.clone();
            async move {
                let blocks = fetch_many(store, extents, |extent| self.key(extent), Block::decode).await?;
                blocking(move || spool.write_entries(blocks.iter().flat_map(|(_, block)| block.entries())))
                    .await
            }
        };
        stream::iter(batches).map(copy).buffer_unordered(FETCHES_IN_FLIGHT).try_collect::<()>().await?;
        Ok(spool)
    }
}
