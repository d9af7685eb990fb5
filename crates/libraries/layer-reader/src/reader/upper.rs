//! The pages above a snapshot's groups say which tree each group is in. From about 30 GB on, the head has no room for those
//! of the largest indexes.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use tidewell_core::PageNo;
use tidewell_layer_format::{Entry, GroupKey};

use crate::Reader;

const READS_AT_ONCE: usize = 32;

impl Reader {
    /// Those that the head lacks, as far as memory, the tier or an outline has them. The snapshot must have all its parts.
    pub async fn upper_pages_at_hand(&self) -> BTreeMap<PageNo, Entry> {
        self.crown_pages_at_hand(self.snapshot.outline.crown.upper.clone()).await
    }

    /// The same for any upper or wide pages.
    pub(super) async fn crown_pages_at_hand(&self, pages: Vec<PageNo>) -> BTreeMap<PageNo, Entry> {
        let is_outlined = self.is_mostly_outlined();
        let read = async |page| {
            let bucket = GroupKey::bucket_of(page, self.size());
            let is_at_hand = self.extents(bucket).all(|block| self.has_cached(block));
            let is_mapped = self.extents(bucket).any(|block| self.store.knows_slots(self.database, block));
            let picked = if is_outlined || is_mapped { self.pick_from(bucket, page).await } else { None };
            let entry = match picked {
                None if is_at_hand => self.find_in(&self.stack(bucket).await.ok()?, page).ok()?,
                picked => picked?,
            };
            Some((page, entry?.detached()))
        };
        let lacking = pages.into_iter().filter(|&page| !self.snapshot.carries(page));
        let reads = stream::iter(Vec::from_iter(lacking.map(read))).buffer_unordered(READS_AT_ONCE);
        reads.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}
