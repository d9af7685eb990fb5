//! Chooses when a short upper block is read together with its neighbours in the pack.
//!
//! A checkpoint lays a few KB over each group of a random index, and those blocks lie side by side. A writer that starts cold
//! needs nearly all of them at once, and would spend most of its reads on them.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;
use tidewell_core::ReadClass;
use tidewell_layer_format::{Extent, ObjectId};

use crate::Reader;
use crate::store::maps::PICK_BYTES;

/// A *strip* has the short blocks that start within one such stretch of a pack.
const STRIP_BYTES: u32 = 256 << 10;
/// So many are read singly first. A strip costs about as much as sixteen.
const SINGLES_MAX: u8 = 4;
const COUNTS_MAX: usize = 1024;

/// How many blocks have been wanted of each strip, by its pack and its start.
#[derive(Default)]
pub(crate) struct Wanted(Mutex<HashMap<(ObjectId, u32), u8>>);

impl Reader {
    /// Counts an upper block that is about to be read, and gives its strip if that is now the better buy.
    pub(super) fn strip_for(&self, block: Extent) -> Option<Range<u64>> {
        let is_in_bulk = self.store.class() == ReadClass::Prefetch || self.store.reads_whole_groups();
        (is_in_bulk && block.length as usize <= PICK_BYTES).then_some(())?;
        let start = block.offset / STRIP_BYTES * STRIP_BYTES;
        {
            let counts = &mut *self.snapshot.strips.0.lock();
            if counts.len() == COUNTS_MAX {
                counts.clear();
            }
            let count = counts.entry((block.object, start)).or_default();
            *count = count.saturating_add(1);
            (*count > SINGLES_MAX).then_some(())?;
        }
        let pack = self.snapshot.outline.packs.iter().find(|pack| pack.id == block.object)?;
        let end = u64::from(start) + u64::from(STRIP_BYTES) + PICK_BYTES as u64;
        let (key, strip) = (&block.key(self.database), start.into()..end.min(pack.length));
        // The store isn't asked for a block that the tier has.
        (self.store.has_kept(key, strip.clone()) || !self.store.has_kept(key, block.range())).then_some(strip)
    }
}
