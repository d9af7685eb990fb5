//! Reads a large transaction in place, until a checkpoint has been made of it.

use std::sync::Arc;

use tidewell_core::{DatabaseId, Format, FormatError, ObjectRef, PageNo};
use tidewell_layer_format::{Block, Entry, Extent, LargeManifest, Result, in_object, upload_pin};

use crate::store::pieces::transfer_piece;
use crate::{CacheKey, Store};

pub async fn load(store: &Store, database: DatabaseId, reference: &ObjectRef) -> Result<LargeManifest> {
    // The reference's checksum can't tell: it is the same for all bytes that end in their own.
    let ours = |manifest: &LargeManifest| {
        manifest.database == database && upload_pin(database, &reference.key) == Some(manifest.pin)
    };
    let other = FormatError::Magic("manifest of this transaction");
    let decode = |bytes: bytes::Bytes| Some(LargeManifest::decode(&bytes)?).filter(ours).ok_or(other.clone());
    let (key, range) = (&reference.key, 0..reference.length);
    store
        .kept_or((key, range.clone()), store.fetch_range(key, range), |bytes| {
            decode(bytes).map_err(in_object(key))
        })
        .await
}

/// The page's new image, if the transaction changed it.
pub async fn image(manifest: &LargeManifest, store: &Store, page: PageNo) -> Result<Option<Entry>> {
    match manifest.blocks.get(manifest.blocks.partition_point(|&(_, last, _)| last < page)) {
        Some(&(first, _, extent)) if first <= page => Ok(block(manifest, store, extent).await?.get(page)),
        _ => Ok(None),
    }
}

pub(crate) async fn block(manifest: &LargeManifest, store: &Store, extent: Extent) -> Result<Arc<Block>> {
    let begin =
        |transfer| transfer_piece(extent, transfer, manifest.database, manifest.key(&extent), Block::decode);
    store.load(extent.cache_key(manifest.database), begin).await
}
