//! Bounds the reads of pages that are under way, and their blocks.
//!
//! A read holds each block of its group until the last has come, and the tier gives some far sooner than the store gives
//! others. A block that has left the cache meanwhile is counted by nobody.

use std::sync::Arc;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// What a block's transfer takes beside its bytes.
const TRANSFER_BYTES: u64 = 8 << 10;
/// What a read that waits for the store takes beside its blocks: a task for each, with its map and connection.
const READ_BYTES: u32 = 72 << 10;

/// Its clones share the room, and take turns while that is short.
#[derive(Clone)]
pub struct GroupRoom {
    blocks: Room,
    reads: Option<Room>,
}

impl GroupRoom {
    pub fn new(bytes: u64) -> Self {
        Self { blocks: Room::new(bytes), reads: None }
    }

    /// The same, with so much more for the reads themselves.
    #[must_use]
    pub fn with_reads(self, bytes: u64) -> Self {
        Self { reads: Some(Room::new(bytes)), ..self }
    }

    /// A read takes this before any room for blocks. One whose blocks are all in a cache or on their way needs none, and
    /// so never queues behind those that wait for the store.
    pub(crate) async fn begin_read(&self, lacks_a_block: impl Fn() -> bool) -> Option<SemaphorePermit<'_>> {
        self.reads.as_ref()?.take(|| lacks_a_block().then_some(READ_BYTES).into_iter()).await
    }

    /// Waits for room for the blocks that are missing, by their lengths. Another read may send for them meanwhile.
    pub async fn take<I: Iterator<Item = u32>>(
        &self,
        missing: impl Fn() -> I,
    ) -> Option<SemaphorePermit<'_>> {
        self.blocks.take(missing).await
    }
}

struct Room {
    kib: Arc<Semaphore>,
    kib_max: u32,
    turn: Mutex<()>,
}

impl Clone for Room {
    fn clone(&self) -> Self {
        Self { kib: self.kib.clone(), kib_max: self.kib_max, turn: Mutex::default() }
    }
}

impl Room {
    fn new(bytes: u64) -> Self {
        let kib_max = u32::try_from(bytes >> 10).unwrap_or(u32::MAX);
        Self { kib: Semaphore::new(kib_max as usize).into(), kib_max, turn: Mutex::default() }
    }

    async fn take<I: Iterator<Item = u32>>(&self, missing: impl Fn() -> I) -> Option<SemaphorePermit<'_>> {
        let kib = || {
            let bytes: u64 = missing().map(|length| u64::from(length) + TRANSFER_BYTES).sum();
            Some((bytes >> 10).min(self.kib_max.into()) as u32).filter(|&kib| kib > 0)
        };
        if let Ok(room) = self.kib.try_acquire_many(kib()?) {
            return Some(room);
        }
        let wait = async {
            let _turn = self.turn.lock().await;
            self.kib.acquire_many(kib()?).await.ok().filter(|_| kib().is_some())
        };
        Box::pin(wait).await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_reader_waits_behind_one_read_of_another_however_many_that_has() {
        let busy = GroupRoom::new(100 << 10);
        let (quiet, block) = (busy.clone(), || [90 << 10].into_iter());
        let first = busy.take(block).await;
        let hold = async |_| {
            let _room = busy.take(block).await;
            tokio::task::yield_now().await;
        };
        let (mut backlog, mut lone) = (pin!(join_all((0..20).map(hold))), pin!(quiet.take(block)));
        assert!(poll!(&mut backlog).is_pending() && poll!(&mut lone).is_pending());
        drop(first);
        assert!(poll!(&mut backlog).is_pending() && poll!(&mut backlog).is_pending());
        assert!(poll!(&mut lone).is_ready());
    }

    /// An open bug.
    #[tokio::test]
    #[should_panic(expected = "it waits for the other's hung reads")]
    async fn a_reader_whose_reads_hang_leaves_room_for_another() {
        let server = GroupRoom::new(1 << 20);
        let (hung, other, block) = (server.clone(), server.clone(), || [56 << 10].into_iter());
        let mut reads = pin!(join_all((0..100).map(|_| hung.take(block))));
        assert!(poll!(&mut reads).is_pending());
        assert!(poll!(pin!(other.take(block))).is_ready(), "it waits for the other's hung reads");
    }
}
