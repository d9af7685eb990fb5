//! Loads the parts of a large manifest: from its head's bytes if those were fetched, and otherwise by themselves.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_core::FormatError;
use tidewell_layer_format::{Extent, GroupKey, Manifest, Result, Whole, in_object};

use crate::head_bytes::HeadBytes;
use crate::store::pieces::load_piece;
use crate::usage::Predictor;
use crate::{CacheKey, Reader, Snapshot, StoredChunk, fetch_many};

/// Only such a snapshot can be stored.
pub type WholeSnapshot = Whole<Arc<Snapshot>>;

/// Where a stored manifest's parts are.
#[derive(Default)]
pub(crate) struct PartSource {
    extents: Vec<Extent>,
    head: Option<Arc<HeadBytes>>,
}

impl Snapshot {
    /// For a manifest that this process has put together, and not decoded.
    pub fn made(manifest: Manifest) -> WholeSnapshot {
        Whole::new(Arc::new(Self::from(manifest))).expect("a new manifest has its parts")
    }

    pub(crate) fn stored(
        bytes: Bytes,
        extent: Extent,
        head: Option<&Arc<HeadBytes>>,
    ) -> Result<Self, FormatError> {
        let mut snapshot = Self::from(Manifest::decode(bytes)?);
        let extents = snapshot.part_extents(extent)?;
        snapshot.parts = PartSource { head: head.filter(|_| !extents.is_empty()).cloned(), extents };
        Ok(snapshot)
    }
}

impl PartSource {
    pub fn guessed_bytes(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.guessed_bytes())
    }
}

impl Reader {
    fn fill(&self, number: usize, bytes: Bytes) -> Result<()> {
        let key = || self.snapshot.parts.extents[number].key(self.database);
        self.snapshot.fill(number, bytes).map_err(|cause| in_object(&key())(cause))
    }

    /// Gives whether the head's bytes had it.
    async fn fill_from_head(&self, number: usize) -> Result<bool> {
        let (extent, Some(head)) = (self.snapshot.parts.extents[number], &self.snapshot.parts.head) else {
            return Ok(false);
        };
        let Some(sealed) = head.get(extent.range()).await else { return Ok(false) };
        // A damaged part is asked for again by itself.
        let Ok(part) = extent.unseal(sealed) else { return Ok(false) };
        self.fill(number, part)?;
        self.count(|usage| usage.read_some(Predictor::HeadParts, number as u32, extent.length.into()));
        Ok(true)
    }

    pub(crate) async fn load_part(&self, number: usize) -> Result<()> {
        if self.fill_from_head(number).await? {
            return Ok(());
        }
        let extent = self.snapshot.parts.extents[number];
        let piece = load_piece(extent, &self.store, self.database, |bytes| Ok(StoredChunk(bytes))).await?;
        self.fill(number, piece.0.clone())?;
        self.store.cache().remove::<StoredChunk>(extent.cache_key(self.database));
        Ok(())
    }

    /// Makes the whole of the snapshot's table and wake set readable.
    pub async fn load_parts(&self) -> Result<WholeSnapshot> {
        loop {
            match Whole::new(self.snapshot.clone()) {
                Some(whole) => return Ok(whole),
                None => self.load_missing_parts().await?,
            }
        }
    }

    async fn load_missing_parts(&self) -> Result<()> {
        let missing: Vec<_> = self.snapshot.missing_parts().collect();
        try_join_all(missing.into_iter().map(|number| self.fill_from_head(number))).await?;
        let missing: Vec<_> = self.snapshot.missing_parts().collect();
        let extents = missing.iter().map(|&number| self.snapshot.parts.extents[number]).collect();
        let pieces = fetch_many(&self.store, extents, |extent| extent.key(self.database), Ok).await?;
        missing.into_iter().zip(pieces).try_for_each(|(number, (_, bytes))| self.fill(number, bytes))
    }

    /// Makes the table readable for this group.
    pub async fn load_rows(&self, group: GroupKey) -> Result<()> {
        match self.snapshot.missing_part_for_group(group) {
            Some(number) => Box::pin(self.load_part(number)).await,
            None => Ok(()),
        }
    }
}
