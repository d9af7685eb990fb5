//! How much a checkpoint has under way at once. Each of its stages takes a share of one figure, so a server with little
//! memory makes its checkpoints more slowly, and in no more than that.

use tidewell_layer_reader::Store;

/// More would make no checkpoint quicker.
const BYTES_MAX: u64 = 160 << 20;
const BYTES_MIN: u64 = 10 << 20;
/// For each kind of pack.
const SENDING_BYTES_MAX: usize = 112 << 20;
const GROUP_BYTES_MIN: u64 = 16 << 20;
const PACK_BYTES_MIN: usize = 2 << 20;

pub(crate) const BATCHES_AT_ONCE: usize = 6;

#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// For all checkpoints together.
    work_bytes: u64,
}

impl Room {
    pub fn of(store: &Store) -> Self {
        Self { work_bytes: store.work_bytes().max(BYTES_MIN) }
    }

    /// What one checkpoint reserves at most.
    pub fn bytes(self) -> u64 {
        self.work_bytes.min(BYTES_MAX)
    }

    /// A batch is held as it was read and as it will be written, and sometimes in a third form between those.
    pub fn batch_bytes(self) -> u64 {
        self.bytes() / (3 * BATCHES_AT_ONCE as u64 + 2)
    }

    /// Of the groups that are read whole for a page or two of each. It follows the size of the changes, as the reservation
    /// does, since many small checkpoints may run at once.
    pub fn group_bytes(self, changed_bytes: u64) -> u64 {
        changed_bytes.max(GROUP_BYTES_MIN).min(self.bytes() / 3)
    }

    /// The nearest length of pack to this that there is room for.
    pub fn pack_bytes(self, wanted: usize) -> usize {
        wanted.min(self.work_bytes as usize / 8).max(PACK_BYTES_MIN)
    }

    pub fn packs_at_once(self, pack_bytes: usize) -> usize {
        (SENDING_BYTES_MAX.min(self.work_bytes as usize / 2) / pack_bytes).max(1)
    }
}
