//! What a page server fetches before any statement has asked for it, and whether one then does.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_layer_format::Extent;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Predictor {
    WakeSet,
    HeadParts,
    Signposts,
    Sequels,
    Bucket,
    HotPages,
    HotGroups,
}

impl Predictor {
    pub const ALL: [(Self, &str); 7] = [
        (Self::WakeSet, "wake_set"),
        (Self::HeadParts, "head_parts"),
        (Self::Signposts, "signposts"),
        (Self::Sequels, "sequels"),
        (Self::Bucket, "bucket"),
        (Self::HotPages, "hot_pages"),
        (Self::HotGroups, "hot_groups"),
    ];
}

/// Stored bytes. Those that were asked for and not used count as wasted once their snapshot leaves the cache.
#[derive(Default)]
pub struct Bytes {
    pub asked: AtomicU64,
    pub used: AtomicU64,
    pub wasted: AtomicU64,
}

pub type Totals = [Bytes; Predictor::ALL.len()];

/// One snapshot's part of the totals. A block is used whole once any page is read from it.
pub struct Usage {
    totals: Arc<Totals>,
    unread: BTreeMap<Extent, Predictor>,
    /// What came with the head is counted by its pieces: those that have been read, and the bytes of the rest.
    read_pieces: HashSet<(Predictor, u32)>,
    unread_carried: [(Predictor, u64); 2],
}

impl Usage {
    pub fn new(totals: Arc<Totals>, carried: [(Predictor, u64); 2]) -> Self {
        for (predictor, bytes) in carried {
            totals[predictor as usize].asked.fetch_add(bytes, Relaxed);
        }
        Self { totals, unread: BTreeMap::new(), read_pieces: HashSet::new(), unread_carried: carried }
    }

    pub fn ask(&mut self, predictor: Predictor, extent: Extent) {
        self.unread.entry(extent).or_insert_with(|| {
            self.totals[predictor as usize].asked.fetch_add(extent.length.into(), Relaxed);
            predictor
        });
    }

    pub fn read(&mut self, mut extents: impl Iterator<Item = Extent>) {
        while !self.unread.is_empty()
            && let Some(extent) = extents.next()
        {
            if let Some(predictor) = self.unread.remove(&extent) {
                self.totals[predictor as usize].used.fetch_add(extent.length.into(), Relaxed);
            }
        }
    }

    /// Notes the use of one numbered piece of what came with the head.
    pub fn read_some(&mut self, predictor: Predictor, piece: u32, bytes: u64) {
        if let Some((_, unread)) = self.unread_carried.iter_mut().find(|carried| carried.0 == predictor)
            && self.read_pieces.insert((predictor, piece))
        {
            let bytes = bytes.min(*unread);
            *unread -= bytes;
            self.totals[predictor as usize].used.fetch_add(bytes, Relaxed);
        }
    }
}

impl Drop for Usage {
    fn drop(&mut self) {
        let unread = self.unread.iter().map(|(extent, predictor)| (*predictor, extent.length.into()));
        for (predictor, bytes) in unread.chain(self.unread_carried) {
            self.totals[predictor as usize].wasted.fetch_add(bytes, Relaxed);
        }
    }
}
