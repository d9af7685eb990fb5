//! Finds a block's slots: in memory, if the block has been read whole, or else in its pack's outline on the tier.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_layer_format::{Block, BlockMap, Error, Extent, PackOutline, Slots};

use crate::{CacheKey, Cached, Store};

/// Reading one page alone costs about as much as reading this many bytes with others.
pub const PICK_BYTES: usize = 16 << 10;
/// The index of a pack of a GiB.
const INDEX_BYTES_USUALLY: u64 = 24 << 10;

/// A block's map, and what has been read by it.
pub struct Mapped {
    pub map: BlockMap,
    /// How many of its pages are being read.
    pub wanted: AtomicUsize,
    /// The latest of those that took a request to the store, or that hold several pages.
    pub cuts: Mutex<Vec<Cut>>,
}

/// A range of a block that is read by itself.
#[derive(Clone)]
pub struct Cut {
    pub range: Range<usize>,
    /// Where the page starts that it was read for.
    pub made_for: usize,
    pub is_fetched: bool,
    /// Whether it is listed among its block's cuts.
    pub is_shared: bool,
}

impl Mapped {
    /// An earlier cut that has these bytes.
    pub fn cut_with(&self, bytes: &Range<usize>) -> Option<Cut> {
        let has = |cut: &&Cut| cut.range.start <= bytes.start && bytes.end <= cut.range.end;
        self.cuts.lock().iter().find(has).cloned()
    }
}

impl From<BlockMap> for Mapped {
    fn from(map: BlockMap) -> Self {
        Self { map, wanted: AtomicUsize::new(0), cuts: Mutex::default() }
    }
}

impl Cached for Mapped {
    fn bytes(&self) -> usize {
        self.map.memory_bytes()
    }

    fn is_map() -> bool {
        true
    }
}

impl Cached for PackOutline {
    fn bytes(&self) -> usize {
        self.memory_bytes()
    }
}

/// Stands for the start of the outline of this block's pack.
pub fn outline_of(block: Extent) -> Extent {
    Extent { object: block.object.outline(), offset: 0, length: 1, ..block }
}

pub fn absent() -> Error {
    Error::Unavailable("there is no sound map of the block".into())
}

impl Store {
    /// Keeps the slots of a block whose seal has passed, which outlast the block in the cache.
    pub fn remember_slots(&self, database: DatabaseId, extent: Extent, block: &Block) {
        let key = extent.cache_key(database);
        if self.tier().is_some() && extent.length as usize > PICK_BYTES && !self.cache().has::<Mapped>(key) {
            self.cache().insert(key, Arc::new(Mapped::from(BlockMap::from(Slots::of(block)))));
        }
    }

    pub fn knows_slots(&self, database: DatabaseId, block: Extent) -> bool {
        self.cache().has::<Mapped>(block.cache_key(database))
    }

    /// How much the tier has of an object, from its start on.
    pub(crate) fn kept_length(&self, key: &str) -> u64 {
        let first_gap = self.tier().and_then(|tier| tier.missing(key, 0..u32::MAX.into()).into_iter().next());
        first_gap.map_or(0, |gap| gap.start)
    }

    /// The index of the outline of this block's pack, read past the cache.
    pub(crate) async fn read_outline(&self, database: DatabaseId, block: Extent) -> Option<PackOutline> {
        let key = &outline_of(block).key(database);
        let start = self.kept(key, 0..self.kept_length(key).min(INDEX_BYTES_USUALLY)).await?;
        let length = PackOutline::index_length(&start)?;
        let index = match start.get(..length as usize) {
            Some(index) => Bytes::copy_from_slice(index),
            None => self.kept(key, 0..length).await?,
        };
        PackOutline::decode(block.object, index).ok()
    }

    pub(crate) async fn mapped(&self, database: DatabaseId, block: Extent) -> Option<Arc<Mapped>> {
        if let Some(mapped) = self.cache().get(block.cache_key(database)) {
            return Some(mapped);
        }
        let outline = outline_of(block);
        let (key, place) = (outline.key(database), outline.cache_key(database));
        self.has_kept(&key, outline.range()).then_some(())?;
        let store = self.clone();
        let read_index = async move { store.read_outline(database, block).await.ok_or_else(absent) };
        let piece = self.load(place, |_| read_index).await.ok()?.map_of(block.offset)?;
        let store = self.clone();
        let read_map = async move {
            let sealed = store.kept(&key, piece.range()).await.ok_or_else(absent)?;
            let map = piece.open(&key, sealed, |bytes| BlockMap::decode(block, bytes));
            // The outline has been made again since its index was read.
            map.map(Mapped::from).inspect_err(|_| store.cache().remove::<PackOutline>(place))
        };
        self.load(block.cache_key(database), |_| read_map).await.ok()
    }
}
