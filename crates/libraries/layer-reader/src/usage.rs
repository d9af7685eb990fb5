//! What a page server fetches before any statement has asked for it, and whether one then does.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::PageNo;
use tidewell_layer_format::Extent;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predictor {
    WakeSet,
    Signposts,
    Sequels,
    Bucket,
    Directory,
}

impl Predictor {
    pub const ALL: [(Self, &str); 5] = [
        (Self::WakeSet, "wake_set"),
        (Self::Signposts, "signposts"),
        (Self::Sequels, "sequels"),
        (Self::Bucket, "bucket"),
        (Self::Directory, "directory"),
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
    read_from_wake_set: HashSet<PageNo>,
    unread_wake_set_bytes: u64,
}

impl Usage {
    pub fn new(totals: Arc<Totals>, wake_set_bytes: u64) -> Self {
        totals[Predictor::WakeSet as usize].asked.fetch_add(wake_set_bytes, Relaxed);
        Self {
            totals,
            unread: BTreeMap::new(),
            read_from_wake_set: HashSet::new(),
            unread_wake_set_bytes: wake_set_bytes,
        }
    }

    pub fn ask(&mut self, predictor: Predictor, extent: Extent) {
        self.unread.entry(extent).or_insert_with(|| {
            self.totals[predictor as usize].asked.fetch_add(extent.length.into(), Relaxed);
            predictor
        });
    }

    pub fn read(&mut self, extent: Extent) {
        if let Some(predictor) = self.unread.remove(&extent) {
            self.totals[predictor as usize].used.fetch_add(extent.length.into(), Relaxed);
        }
    }

    pub fn read_wake_set(&mut self, page: PageNo, bytes: u64) {
        if self.read_from_wake_set.insert(page) {
            self.unread_wake_set_bytes = self.unread_wake_set_bytes.saturating_sub(bytes);
            self.totals[Predictor::WakeSet as usize].used.fetch_add(bytes, Relaxed);
        }
    }
}

impl Drop for Usage {
    fn drop(&mut self) {
        let unread = self.unread.iter().map(|(extent, predictor)| (*predictor, extent.length.into()));
        for (predictor, bytes) in unread.chain([(Predictor::WakeSet, self.unread_wake_set_bytes)]) {
            self.totals[predictor as usize].wasted.fetch_add(bytes, Relaxed);
        }
    }
}
