//! Uploads a transaction that is too large for the log, and reads it back for its checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{
    DatabaseId, Format, Generation, ObjectRef, PageNo, PageSize, PinId, TreeShape, checksum,
};
use tidewell_layer_format::{Block, Entry, Error, LargeManifest, Result, upload_prefix};
use tidewell_layer_reader::{Store, blocking, fetch_many, joined};
use tokio::task::JoinHandle;

use crate::Spool;
use crate::multipart::PART_BYTES;
use crate::pack::Packer;
use crate::room::{BATCHES_AT_ONCE, Room};

pub(crate) const BLOCK_BYTES: usize = 1 << 20;
const BLOCKS_COMPRESSING: usize = 4;
const BLOCKS_A_FETCH: usize = 8;

type Compression = JoinHandle<Result<Vec<u8>>>;

/// Uploads a large transaction's pages in bounded memory. The pin must be recorded first, unless its id names
/// the position.
pub struct LargeWriter {
    store: Store,
    size: PageSize,
    packer: Packer,
    manifest: LargeManifest,
    last: PageNo,
    pages: Vec<(PageNo, Bytes)>,
    compressing: VecDeque<(PageNo, PageNo, Compression)>,
}

impl LargeWriter {
    pub fn new(store: &Store, database: DatabaseId, pin: PinId, size: PageSize) -> Self {
        Self {
            store: store.clone(),
            size,
            packer: Packer::new(store, upload_prefix(database, pin), Generation(0), PART_BYTES),
            manifest: LargeManifest { database, pin, blocks: Vec::new() },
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
        let (reference, bytes) = stored(&self.manifest);
        tokio::try_join!(self.packer.finish(), self.store.put(&reference.key, bytes))?;
        Ok(reference)
    }
}

/// Whether the transaction under this pin has all of a database's pages, as the first commit of an empty one does.
/// One that is damaged doesn't.
pub async fn makes_every_page(
    store: &Store,
    database: DatabaseId,
    pin: PinId,
    page_count: u32,
) -> Result<bool> {
    let count = async {
        let key = manifest_key(database, pin);
        let manifest =
            LargeManifest::decode(&store.get(&key).await?).map_err(|cause| Error::damaged(&key, cause))?;
        let mut pages = 0;
        for blocks in manifest.blocks.chunks(BLOCKS_A_FETCH) {
            let extents = blocks.iter().map(|block| block.2).collect();
            let blocks = fetch_many(store, extents, |extent| manifest.key(extent), Block::decode).await?;
            pages += blocks.iter().map(|(_, block)| block.entries().count()).sum::<usize>();
        }
        Ok::<_, Error>(pages)
    };
    // SQLite never writes the page that has its lock bytes.
    let unwritten = usize::from(page_count as usize * PageSize::DEFAULT.bytes() > 1 << 30);
    match count.await {
        Err(error) if error.is_damage() => Ok(false),
        pages => Ok(pages? + unwritten >= page_count as usize),
    }
}

pub(crate) fn stored(manifest: &LargeManifest) -> (ObjectRef, Bytes) {
    let (key, bytes) = (manifest_key(manifest.database, manifest.pin), Bytes::from(manifest.encode()));
    (ObjectRef { key, length: bytes.len() as u64, checksum: checksum(&bytes) }, bytes)
}

fn manifest_key(database: DatabaseId, pin: PinId) -> String {
    format!("{}manifest", upload_prefix(database, pin))
}

pub(crate) async fn to_spool(
    manifest: &LargeManifest,
    store: &Store,
    folder: &Path,
    size: PageSize,
    shape: Option<TreeShape>,
) -> Result<Arc<Spool>> {
    let spool = Arc::new(Spool::new(folder, size, shape));
    let (room, bytes) = (Room::of(store), (manifest.blocks.len() * BLOCK_BYTES) as u64);
    let _memory = store.reserve_work((3 * bytes).min(room.bytes())).await;
    let batches: Vec<Vec<_>> = manifest
        .blocks
        .chunks((room.batch_bytes() as usize).div_ceil(BLOCK_BYTES))
        .map(|blocks| blocks.iter().map(|block| block.2).collect())
        .collect();
    let copy = |extents| {
        let spool = spool.clone();
        async move {
            let blocks = fetch_many(store, extents, |extent| manifest.key(extent), Block::decode).await?;
            blocking(move || spool.write_entries(blocks.iter().flat_map(|(_, block)| block.entries()))).await
        }
    };
    stream::iter(batches).map(copy).buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    Ok(spool)
}
